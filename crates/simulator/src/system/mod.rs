//! A simulated operating system: processes on hosts, their threads, a clock, random numbers and TCP.
//!
//! Trefoil's code runs on it unchanged, because the linker sends its calls of the C library here (`libc.rs`). Threads are
//! real, but only one runs at a time, until it would block (`threads.rs`). The seed chooses which runs next. When none
//! can, the clock jumps to the next timer, so computing takes no simulated time and waiting takes no real time.

mod file_locks;
mod kernel;
#[allow(unsafe_code)]
mod libc;
mod network;
mod objects;
#[allow(unsafe_code)]
mod threads;

use std::fs::File;
use std::net::Ipv4Addr;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use self::kernel::{ProcessId, kernel};
pub use self::network::Link;
pub use self::threads::{enter, exit, keep_addresses_fixed, keep_to_processor, processor_time, write_report};

/// A simulated process, which ends with a `T`.
pub struct Process<T> {
    id: ProcessId,
    ending: Receiver<T>,
}

impl<T: Send + 'static> Process<T> {
    /// Runs `main` on `host`. What it writes to standard output and standard error goes to `output`.
    pub fn spawn(
        host: Ipv4Addr,
        output: Option<[File; 2]>,
        main: impl FnOnce() -> T + Send + 'static,
    ) -> Self {
        let (id, (ended, ending)) = (kernel().add_process(host, output), channel());
        threads::spawn_in(id, move || {
            let outcome = main();
            // Its other threads may go on to their ends, so that they do not pile up, but nobody hears from them.
            kernel().disconnect(id);
            _ = ended.send(outcome);
        });
        Self { id, ending }
    }

    /// How it ended, if it does within `limit`.
    pub fn wait(&self, limit: Duration) -> Option<T> {
        self.ending.recv_timeout(limit).ok()
    }

    /// As by SIGKILL: its threads never run again, and its host closes its connections and frees its locks.
    pub fn kill(self) {
        let mut kernel = kernel();
        kernel.set_paused(self.id, true);
        kernel.disconnect(self.id);
    }

    /// As by SIGSTOP and SIGCONT. Its host goes on taking connections and bytes.
    pub fn set_paused(&self, is_paused: bool) {
        let mut kernel = kernel();
        if !kernel.processes[self.id].is_disconnected {
            kernel.set_paused(self.id, is_paused);
        }
    }

    /// Has each of its threads wait up to `lag` for a processor whenever it wakes.
    pub fn set_lag(&self, lag: Duration) {
        kernel().processes[self.id].lag = lag;
    }
}

/// Has the calling process's other threads never run again.
pub fn stop_other_threads() {
    let mut kernel = kernel();
    let process = kernel.running_process();
    kernel.set_paused(process, true);
}

/// Sets what becomes of the packets from one host to another.
pub fn set_link(from: Ipv4Addr, to: Ipv4Addr, link: Link) {
    kernel().set_link(from, to, link);
}

/// Sets how far a host's time of day is from the true one.
pub fn set_clock_error(host: Ipv4Addr, error_s: i64) {
    kernel().clock_errors_s.insert(host, error_s);
}

/// Lets time pass in which nothing runs, as if every host were suspended.
pub fn suspend_for(time: Duration) {
    kernel().now += time;
}

/// The simulated time so far.
pub fn elapsed() -> Duration {
    kernel().now
}

/// A digest of which thread has run when. Two runs with the same one have gone the same way.
pub fn trace() -> u64 {
    kernel().trace()
}
