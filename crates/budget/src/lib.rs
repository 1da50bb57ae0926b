//! A bound on the time and memory of planning, for text that comes from outside.
//!
//! Steps are counted, not seconds, so all three parties refuse the same queries. Operators cannot fail, and there
//! are hundreds of them: when the budget runs out the planner is unwound, as a panic would do, with no message.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

thread_local! {
    static STEPS_LEFT: Cell<u64> = const { Cell::new(u64::MAX) };
}

/// The budget ran out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exhausted;

/// Runs `build`, unless that takes more than `steps`, or than an enclosing call allows. After an error, nothing that
/// it has changed may be used.
pub fn within<T>(steps: u64, build: impl FnOnce() -> T) -> Result<T, Exhausted> {
    let outside = STEPS_LEFT.get();
    STEPS_LEFT.set(steps.min(outside));
    let built = catch_unwind(AssertUnwindSafe(build));
    STEPS_LEFT.set(outside);
    built.map_err(|cause| if cause.is::<Exhausted>() { Exhausted } else { resume_unwind(cause) })
}

/// Counts work against the budget of this thread, if it has one. A step is about a word of memory, or 10 ns.
pub fn spend(steps: usize) {
    match STEPS_LEFT.get().checked_sub(steps as u64) {
        Some(left) => STEPS_LEFT.set(left),
        None => resume_unwind(Box::new(Exhausted)),
    }
}

/// The steps that this thread may still take.
pub fn left() -> u64 {
    STEPS_LEFT.get()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_work_is_stopped_by_the_tighter_budget() {
        let mut done = 0;
        let endless = || within(1000, || (1..u64::MAX).for_each(|step| (spend(1), done = step).1));
        assert_eq!(within(10, endless), Ok(Err(Exhausted)));
        assert_eq!((done, left()), (10, u64::MAX));
    }
}
