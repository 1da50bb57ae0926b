//! The tests of the public interface. They are one binary, which is linked once.

mod cheating_in_graphs;
mod joined;
mod overlapping;
mod protocol;
mod shuffle;
mod stored_moves;
mod tapes;
