//! How fast this worker is, apart from its peers and its links.

use std::cell::Cell;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trefoil_protocol::status::Pace;

const HALF_LIFE: Duration = Duration::from_secs(60);
/// A [`Host`] is read four times a second, so a reading has half its weight after about three seconds.
const KEPT_PER_READING: f64 = 0.94;
/// It takes a change of so many points for a host's figure to be told again.
const TELLING_PERCENT: u8 = 4;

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

/// What the host of a virtual machine leaves it. A machine whose processors are taken away computes and sends more slowly, and
/// this shows at any load, and whoever the worker's peers are.
#[derive(Default)]
pub struct Host {
    /// The ticks in which the processors ran, and those that were stolen from them: at the last reading, and of late.
    last: Option<[f64; 2]>,
    lately: [f64; 2],
    stolen_percent: u8,
}

impl Host {
    /// Of the processor time that the machine has lately asked for, what it got. It is 100 where the system does not tell.
    pub fn served_percent(&mut self) -> u8 {
        self.note(&std::fs::read_to_string("/proc/stat").unwrap_or_default())
    }

    fn note(&mut self, stat: &str) -> u8 {
        let ticks =
            Vec::from_iter(stat.split_whitespace().skip(1).map_while(|word| word.parse::<f64>().ok()));
        if let [user, nice, system, _idle, _for_disks, hard, soft, stolen, ..] = ticks[..] {
            let now = [user + nice + system + hard + soft, stolen];
            let before = self.last.replace(now).unwrap_or(now);
            self.lately =
                [0, 1].map(|kind| self.lately[kind] * KEPT_PER_READING + (now[kind] - before[kind]).max(0.0));
            // A few ticks are added, so that one that is stolen from an idle machine says little.
            let percent = (100.0 * self.lately[1] / (self.lately[0] + self.lately[1] + 10.0)) as u8;
            if percent.abs_diff(self.stolen_percent) >= TELLING_PERCENT {
                self.stolen_percent = percent;
            }
        }
        100 - self.stolen_percent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_host_steals_shows_within_seconds_however_idle_the_machine_is() {
        for busy in [10, 90] {
            let (mut host, [mut ran, mut stolen]) = (Host::default(), [5000, 90_000]);
            let mut after_ten_seconds = |stolen_tenths: u64| {
                let reading = |_| {
                    (ran, stolen) =
                        (ran + busy * (10 - stolen_tenths) / 10, stolen + busy * stolen_tenths / 10);
                    host.note(&format!("cpu  {ran} 0 0 777 0 0 0 {stolen} 0 0\ncpu0 1 2 3 4 5 6 7 8 9 10"))
                };
                (0..40).map(reading).fold(0, |_, last| last)
            };
            assert_eq!(after_ten_seconds(0), 100);
            assert!((38..53).contains(&after_ten_seconds(6)) && after_ten_seconds(0) > 90);
        }
        assert_eq!(Host::default().note(""), 100);
    }
}
