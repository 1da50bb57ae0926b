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

#[cfg(test)]
mod tests {
    use std::process::Command;

    const CHILD: &str = "TREFOIL_TEST_PANICS_IN";

    #[test]
    fn a_panic_in_vital_work_ends_the_process() {
        if let Ok(place) = std::env::var(CHILD) {
            let runtime = tokio::runtime::Runtime::new().unwrap();
            let task = match place.as_str() {
                "thread" => runtime.spawn_blocking(|| super::run(|| panic!())),
                _ => runtime.spawn(super::task(async { panic!() })),
            };
            return drop(runtime.block_on(task));
        }
        for place in ["thread", "task"] {
            let mut again = Command::new(std::env::current_exe().unwrap());
            let ended =
                again.arg("a_panic_in_vital_work_ends_the_process").env(CHILD, place).output().unwrap();
            assert_eq!(ended.status.code(), Some(super::PANICKED));
        }
    }
}
