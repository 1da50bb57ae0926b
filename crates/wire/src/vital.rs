//! Work that a node cannot do without.
//!
//! A panic ends only its own thread or task. A node that ran on without such work would look sound and do nothing, so
//! it ends as a whole, and is started again or replaced by its standby.

use std::panic::{AssertUnwindSafe, catch_unwind};

use futures::FutureExt;

/// As for a panic of the main thread.
const PANICKED: i32 = 101;

/// Runs `work`, and ends the process if it panics.
pub fn run<T>(work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| exit(PANICKED))
}

/// The same for a future.
pub async fn task<T>(work: impl Future<Output = T>) -> T {
    AssertUnwindSafe(work).catch_unwind().await.unwrap_or_else(|_| exit(PANICKED))
}

/// Ends the process without running the destructors of its libraries, and without flushing anything. Other threads
/// still run meanwhile, and one that began a TLS handshake after those destructors would abort.
pub fn exit(code: i32) -> ! {
    signal_hook::low_level::exit(code)
}
