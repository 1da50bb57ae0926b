//! What hospitals and researchers run: upload and query.

pub mod audit;
pub mod explain;
pub mod files;
pub mod query;
pub mod synth;
pub mod upload;
