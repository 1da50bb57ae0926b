//! A coordinator that is paused inside a write keeps SQLite's lock, and would keep its standby out.
//!
//! Once it has been replaced it can only exit, so it is ended at once. That takes Linux's `/proc`, and the same
//! account and process namespace.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};

/// Ends the processes of this very program that are stopped, and hold a write lock on `file`.
pub(super) fn end_holders_of(file: &Path) {
    // The file is not opened: closing it again would release this process's own locks.
    let (Ok(file), Ok(locks)) = (fs::metadata(file), fs::read_to_string("/proc/locks")) else { return };
    for pid in locks.lines().filter_map(|line| writer_in(line, file.ino())) {
        if is_stopped(pid) && is_this_program(pid) && has_open(pid, &file) {
            let ended = Pid::from_raw(pid).map(|pid| kill_process(pid, Signal::KILL));
            tracing::warn!(
                pid,
                ?ended,
                "ending a coordinator that is paused while it holds the catalog's lock"
            );
        }
    }
}

/// A line reads `1: POSIX ADVISORY WRITE pid major:minor:inode start end`.
fn writer_in(line: &str, inode: u64) -> Option<i32> {
    match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, "POSIX", _, "WRITE", pid, place, ..] if place.ends_with(&format!(":{inode}")) => pid.parse().ok(),
        _ => None,
    }
}

fn is_stopped(pid: i32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| status.contains("State:\tT"))
}

fn is_this_program(pid: i32) -> bool {
    let name_of = |process: &str| fs::read(format!("/proc/{process}/comm")).ok();
    name_of(&pid.to_string()).is_some_and(|name| Some(name) == name_of("self"))
}

/// Some file systems show another device in `/proc/locks` than to `stat`, so the inode there proves nothing alone.
fn has_open(pid: i32, file: &fs::Metadata) -> bool {
    let open = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    open.filter_map(|it| fs::metadata(it.path()).ok())
        .any(|it| (it.dev(), it.ino()) == (file.dev(), file.ino()))
}
