//! The coordinator, the scheduler and the worker.
