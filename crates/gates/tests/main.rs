//! The tests of the public interface. They are one binary, which is linked once.

mod compile;
mod stored_moves;
