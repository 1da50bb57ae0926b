//! Whole networks of real nodes, seen and attacked from outside. `crates/coordinator/README.md` says what each test shows.

mod admission;
mod audit_logs;
mod cheating;
mod confirmations;
#[cfg(target_os = "linux")]
mod floods;
mod formats;
mod independence;
mod message;
mod replaced;
mod restarts;
mod stolen_keys;
mod tapped;
mod traffic;
