//! Ctrl-C. The process has one listener, so from the first call on, a signal is kept until somebody takes it.

use std::sync::LazyLock;

use futures::FutureExt;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::Mutex;
use tokio::task::unconstrained;

static SIGNALS: LazyLock<Mutex<Signal>> =
    LazyLock::new(|| Mutex::new(signal(SignalKind::interrupt()).expect("any process may listen for it")));

/// Waits for a signal, and takes it. It listens from the call on, and takes none if it is dropped.
pub fn next() -> impl Future<Output = ()> {
    let signals = LazyLock::force(&SIGNALS);
    async { _ = signals.lock().await.recv().await }
}

/// Takes a signal, if one has come.
pub fn take() -> bool {
    unconstrained(next()).now_or_never().is_some()
}

#[cfg(test)]
mod tests {
    use rustix::process::{Signal, getpid, kill_process};

    use super::*;

    /// See journal/bugs/B6721.
    #[tokio::test]
    async fn a_signal_between_two_waits_is_taken_once() {
        assert!(!take());
        let other = tokio::spawn({
            let mut other = signal(SignalKind::interrupt()).unwrap();
            async move { other.recv().await }
        });
        kill_process(getpid(), Signal::INT).unwrap();
        other.await.unwrap();
        assert_eq!([take(), take()], [true, false]);
    }
}
