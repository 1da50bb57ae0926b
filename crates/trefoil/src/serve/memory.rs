//! Keeps a worker's process within its allowance of memory.
//!
//! Memory that is given back after one query must be faulted in and cleared for the next, which takes longer than
//! computing on it. So a worker keeps what it has freed, but only while it is within its allowance.
//! If giving back is not enough, the worker is told, and its cache makes up for what the plans have not counted.

use std::ffi::c_long;
use std::time::Duration;

use mimalloc::sys::mi_option_purge_delay;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use trefoil_node::monitor::Monitor;

/// The allocator keeps its large areas for four times this long.
const KEEP_MS: c_long = 150_000;
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Free memory is given back from this share of the allowance on, since the process grows between two looks.
const GIVE_BACK_SHARE: f64 = 0.92;
/// What is in use should be no more than this share. The rest holds freed memory until it is needed again.
const IN_USE_SHARE: f64 = 0.85;
/// A worker that really uses that much must not fault all of it in again and again.
const REST_AFTER_GIVING_BACK: Duration = Duration::from_millis(500);

/// Starts a thread that gives all free memory back whenever the process comes near `allowance_mib`, and tells `monitor`
/// how much it has to spare. Where its size cannot be read, the allocator is left as it is.
pub fn keep_within(allowance_mib: u64, monitor: Monitor) -> std::io::Result<()> {
    let mut system = System::new();
    if resident_bytes(&mut system).is_none() {
        return Ok(());
    }
    mimalloc::option_set(mi_option_purge_delay, KEEP_MS);
    let allowance = allowance_mib as f64 * f64::from(1 << 20);
    let mut excess_over = move |share: f64| Some(resident_bytes(&mut system)? as f64 - share * allowance);
    let watch = move || {
        loop {
            let is_near = excess_over(GIVE_BACK_SHARE).is_none_or(|bytes| bytes > 0.0);
            mimalloc::collect(is_near);
            // An excess may be freed memory, unless that has just been given back.
            if let Some(excess) = excess_over(IN_USE_SHARE).filter(|&bytes| is_near || bytes < 0.0) {
                monitor.note_spare_memory(-excess as i64);
            }
            std::thread::sleep(if is_near { REST_AFTER_GIVING_BACK } else { LOOK_EVERY });
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

fn resident_bytes(system: &mut System) -> Option<u64> {
    let own = sysinfo::get_current_pid().ok()?;
    let memory_alone = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, memory_alone);
    Some(system.process(own)?.memory())
}
