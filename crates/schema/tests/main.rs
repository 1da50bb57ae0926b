//! The tests of the public interface. They are one binary, which is linked once.

mod changes;
mod ddl;
mod restrictions;
mod sets;
