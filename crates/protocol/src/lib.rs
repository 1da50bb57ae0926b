//! What nodes and clients say to each other, and the records that they sign. It has no server in it.

pub mod approval;
pub mod audit;
pub mod job;
pub mod links;
pub mod parcel;
pub mod query;
pub mod retention;
pub mod schedule;
pub mod schema;
pub mod status;
pub mod summary;
pub mod tables;
pub mod vocabulary;
pub mod work;
