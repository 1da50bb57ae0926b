//! The tests of the public interface. They are one binary, which is linked once.

mod alarms;
mod protocol;
mod shuffle;
mod sweeps;
