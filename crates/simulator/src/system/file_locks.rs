//! Which simulated process has locked which real file.
//!
//! Linux frees a process's locks when it dies. Here all share one real process, which lives on.

use std::collections::BTreeMap;
use std::os::fd::RawFd;
use std::sync::{Mutex, MutexGuard};

use super::kernel::ProcessId;

/// Apart from the kernel, which itself closes files.
static HOLDERS: Mutex<BTreeMap<RawFd, ProcessId>> = Mutex::new(BTreeMap::new());

fn holders() -> MutexGuard<'static, BTreeMap<RawFd, ProcessId>> {
    HOLDERS.try_lock().expect("one thread runs at a time")
}

pub fn note_locked(fd: RawFd, process: ProcessId) {
    holders().insert(fd, process);
}

pub fn note_closed(fd: RawFd) {
    holders().remove(&fd);
}

pub fn free_all_of(process: ProcessId) {
    holders().extract_if(.., |_, holder| *holder == process).for_each(|(fd, _)| super::libc::unlock(fd));
}
