//! A coordinator's part in running jobs.

mod spec;

pub use spec::{Class, Delivery, JobError, JobId, JobSpec, Outcome, Packed, Sink, Traffic};
