//! What hospitals and researchers run: upload and query.

pub mod advice;
mod answer;
pub mod audit;
pub mod cohort;
pub mod enrolment;
mod error;
pub mod explain;
mod explanation;
pub mod export;
pub mod files;
pub mod names;
pub mod notes;
mod persist;
pub mod query;
pub mod remerge;
pub mod retention;
pub mod schema;
pub mod studies;
pub mod synth;
pub mod tables;
pub mod token;
pub mod upload;
