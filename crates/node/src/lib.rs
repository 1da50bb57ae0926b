//! The coordinator, the scheduler and the worker.

mod config;
pub mod dev;
pub mod jobs;
mod status;

pub use config::{Config, CoordinatorConfig, Duty, WorkerConfig};
pub use status::{Status, WorkerStatus};
