//! The one way to damage or delete the files of running nodes.
//!
//! A party repairs its store from the others' within a tenth of a second, and makes again any folder that it misses. So
//! all nodes stand still until the harm is complete. They are not restarted, and must find the harm while they run.

use std::fs;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::site::Site;
use super::{Ended, Network, assert_real_deadlines, eventually};

impl Network {
    /// Runs `harm` while all nodes stand still.
    pub fn harm<T>(&self, harm: impl FnOnce() -> T) -> T {
        let nodes: Vec<Value> =
            serde_json::from_str(&Ended::of(self.dev("ps").arg("--json")).succeeds()).unwrap();
        while_paused(self.path(), nodes.iter().map(|node| node["pid"].as_i64().unwrap() as i32), harm)
    }
}

impl Site {
    /// Runs `harm` while all nodes stand still.
    pub fn harm<T>(&self, harm: impl FnOnce() -> T) -> T {
        while_paused(self.folder.path(), self.nodes.values().map(|node| node.id() as i32), harm)
    }
}

/// A node that the test has paused itself stays so. One that has ended may have left its number to a process that works
/// in another folder.
fn while_paused<T>(folder: &Path, pids: impl Iterator<Item = i32>, harm: impl FnOnce() -> T) -> T {
    assert_real_deadlines();
    let folder = folder.canonicalize().unwrap();
    let is_ours = |pid| fs::read_link(format!("/proc/{pid}/cwd")).is_ok_and(|own| own.starts_with(&folder));
    let running = Vec::from_iter(pids.filter(|&pid| is_ours(pid) && !stands_still(pid)));
    let signal =
        |signal| running.iter().for_each(|&pid| _ = kill_process(Pid::from_raw(pid).unwrap(), signal));
    signal(Signal::STOP);
    // A thread first finishes the system call that it is in.
    eventually(|| running.iter().all(|&pid| stands_still(pid)));
    let outcome = harm();
    signal(Signal::CONT);
    outcome
}

fn stands_still(pid: i32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut states = threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok());
    states.all(|state| state.contains("(stopped)") || state.contains("(zombie)"))
}
