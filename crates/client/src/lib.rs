//! What hospitals and researchers run: upload and query.

pub mod audit;
pub mod enrolment;
pub mod explain;
mod explanation;
pub mod export;
pub mod files;
pub mod fit;
pub mod notes;
pub mod outage;
mod persist;
pub mod query;
pub mod remerge;
pub mod retention;
pub mod schema;
mod switch;
pub mod synth;
pub mod token;
pub mod upload;
pub mod vocabulary;
