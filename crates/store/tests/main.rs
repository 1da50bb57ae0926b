//! The tests of the public interface. They are one binary, which is linked once.

mod catalog_in_a_folder;
mod commit_model;
mod conformance;
mod custody_model;
mod log_copies;
mod numbered;
mod structures;
