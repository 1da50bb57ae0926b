//! The tests of the public interface. They are one binary, which is linked once.

mod explain;
mod hostile;
mod models;
mod search;
mod steps;
