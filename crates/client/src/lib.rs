//! What hospitals and researchers run: upload and query.

pub mod files;
pub mod synth;
pub mod upload;
