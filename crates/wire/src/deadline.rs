//! The one setting that stretches deadlines.

use std::num::NonZeroU8;
use std::sync::LazyLock;
use std::time::Duration;

/// Multiplies the deadlines of a process, and of those that it starts. Tests that cause no fault set it, so that a busy
/// machine causes none either. It is unset elsewhere, since a real fault is then noticed that much later
/// (`journal/test-time.md`).
const VARIABLE: &str = "TREFOIL_STRETCH_DEADLINES";

static FACTOR: LazyLock<NonZeroU8> = LazyLock::new(|| {
    let Ok(factor) = std::env::var(VARIABLE) else { return NonZeroU8::MIN };
    factor
        .parse()
        .unwrap_or_else(|_| panic!("{VARIABLE} must be a whole number from 1 to 255, and is {factor:?}"))
});

/// How long to wait for a peer, a server or a disk before giving it up, if that is usually `deadline`.
///
/// Every such deadline of under a minute goes through here. Periods, pauses and lifetimes do not. Calls and receipts on
/// a [`crate::Channel`] stretch the timeout that they are given, so their callers must not.
pub fn stretched(deadline: Duration) -> Duration {
    deadline.saturating_mul(FACTOR.get().into())
}
