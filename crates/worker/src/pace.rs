//! How fast this worker is, apart from its peers and its links.

use std::cell::Cell;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trefoil_protocol::status::Pace;

const HALF_LIFE: Duration = Duration::from_secs(60);

thread_local! {
    /// How long this thread has waited for peers.
    static WAITED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Runs `wait`, whose time is not held against this worker.
pub fn waiting<T>(wait: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = wait();
    WAITED.set(WAITED.get() + began.elapsed());
    result
}

/// The recent pace, and when it was last brought up to date.
pub struct Stopwatch(Mutex<(Pace, Instant)>);

impl Stopwatch {
    pub fn new() -> Self {
        Self(Mutex::new((Pace::default(), Instant::now())))
    }

    /// Runs `gates`, which the plan expects to take `planned`.
    pub fn time<T, E>(&self, planned: Duration, gates: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
        let (began, waited_before) = (Instant::now(), WAITED.get());
        let result = gates()?;
        self.add(began.elapsed().saturating_sub(WAITED.get() - waited_before), planned);
        Ok(result)
    }

    pub fn pace(&self) -> Pace {
        self.add(Duration::ZERO, Duration::ZERO)
    }

    fn add(&self, taken: Duration, planned: Duration) -> Pace {
        let (pace, when) = &mut *self.0.lock();
        let kept =
            0.5_f64.powf(std::mem::replace(when, Instant::now()).elapsed().div_duration_f64(HALF_LIFE));
        pace.taken_s = pace.taken_s * kept + taken.as_secs_f64();
        pace.planned_s = pace.planned_s * kept + planned.as_secs_f64();
        *pace
    }
}
