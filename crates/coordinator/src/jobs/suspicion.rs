//! How long a worker may be silent before it is suspected, and before it is given up.
//!
//! A short wait makes a real fault cheap. But full links lose packets and busy machines stand still, and a false alarm
//! adds to their load. So each worker's wait follows the silences after which it has spoken again.
//! See journal/who-holds-an-output.md.

use std::time::{Duration, Instant};

use trefoil_wire::stretched;
use trefoil_worker::IDLE_HEARTBEAT;

/// The wait is so many times the longest silence of late.
const MARGIN: u32 = 4;
/// One lost packet holds the heartbeats up for TCP's least timeout, which is 200 ms.
const MIN_WAIT: Duration = Duration::from_millis(300);
const MAX_WAIT: Duration = Duration::from_millis(2800);
/// A full link loses the same packet two or three times, without warning. So it counts as a silence of this length.
const SILENCE_OF_A_BUSY_LINK: Duration = Duration::from_millis(400);
const HALF_LIFE: Duration = Duration::from_secs(60);
/// A worker is given up after this long, or after so many waits. Its running attempts hold memory at the other parties.
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);
const GIVE_UP_WAITS: u32 = 4;
/// Of a longer gap between two ticks, only this much counts. The coordinator stood still, and could hear nobody.
const MAX_TICK: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Sound,
    Suspected,
    GivenUp,
}

/// What the coordinator knows of a worker at one tick.
#[derive(Clone, Copy)]
pub struct Signs {
    pub last_heard: Instant,
    /// It has no job, and so speaks less often.
    pub is_idle: bool,
    /// Whether any of the party's workers has a busy link.
    pub links_are_busy: bool,
}

/// Of one worker.
pub struct Suspicion {
    last_tick: Instant,
    last_heard: Instant,
    /// For how long a heartbeat has been due, while the coordinator ran.
    silence: Duration,
    /// The longest that has ended. It fades with the [`HALF_LIFE`].
    peak: Duration,
}

impl Suspicion {
    /// A worker that `was_lost` has just shown how long it can be silent.
    pub fn new(was_lost: bool, now: Instant) -> Self {
        let peak = if was_lost { MAX_WAIT / MARGIN } else { Duration::ZERO };
        Self { last_tick: now, last_heard: now, silence: Duration::ZERO, peak }
    }

    pub fn tick(&mut self, signs: Signs, now: Instant) -> Verdict {
        let time = (now - std::mem::replace(&mut self.last_tick, now)).min(MAX_TICK);
        if std::mem::replace(&mut self.last_heard, signs.last_heard) < signs.last_heard {
            // A long silence is also remembered for longer.
            self.peak = self.peak.max(std::mem::take(&mut self.silence)).min(MAX_WAIT);
        } else if !signs.is_idle || now - signs.last_heard > 2 * IDLE_HEARTBEAT {
            self.silence += time;
        }
        self.peak = self.peak.mul_f64(0.5_f64.powf(time.div_duration_f64(HALF_LIFE)));
        if signs.links_are_busy {
            self.peak = self.peak.max(SILENCE_OF_A_BUSY_LINK);
        }
        let wait = (MARGIN * self.peak).clamp(MIN_WAIT, MAX_WAIT);
        if self.silence > stretched(GIVE_UP_AFTER).max(GIVE_UP_WAITS * wait) {
            Verdict::GivenUp
        } else if self.silence > wait {
            Verdict::Suspected
        } else {
            Verdict::Sound
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(10);

    /// A worker with a job, and its coordinator's clock.
    struct Bench(Suspicion, Signs, Instant);

    impl Bench {
        fn new(links_are_busy: bool) -> Self {
            let now = Instant::now();
            Self(Suspicion::new(false, now), Signs { last_heard: now, is_idle: false, links_are_busy }, now)
        }

        fn tick(&mut self, after: Duration) -> Verdict {
            self.2 += after;
            self.0.tick(self.1, self.2)
        }

        fn speak_for(&mut self, seconds: u32) {
            for _ in 0..100 * seconds {
                self.1.last_heard = self.2 + TICK;
                assert_eq!(self.tick(TICK), Verdict::Sound);
            }
        }

        /// Whether a silence of so many milliseconds goes by without a suspicion.
        fn bears(&mut self, silence_ms: u32) -> bool {
            let verdict = (0..silence_ms / 10).map(|_| self.tick(TICK)).last();
            self.speak_for(1);
            verdict == Some(Verdict::Sound)
        }

        fn time_until(&mut self, verdict: Verdict, tick: Duration) -> Duration {
            let began = self.2;
            while self.tick(tick) != verdict {}
            self.2 - began
        }
    }

    /// See journal/bugs/U23.
    #[test]
    fn lost_packets_raise_no_suspicion() {
        assert!(Bench::new(false).bears(250));
        assert!(Bench::new(true).bears(200 + 400 + 800));
    }

    #[test]
    fn the_wait_follows_a_worker_s_silences_and_shrinks_again() {
        let mut bench = Bench::new(false);
        for silence_ms in [100, 300, 700, 2000, 100, 2500] {
            assert!(bench.bears(silence_ms), "{silence_ms} ms");
            bench.speak_for(20);
        }
        bench.speak_for(360);
        assert!(!bench.bears(350));
    }

    #[test]
    fn a_dead_worker_is_given_up_after_3_to_12_s_whatever_came_before() {
        for (links_are_busy, is_idle, silence_ms) in
            [(false, false, 10), (true, false, 10), (true, true, 9000)]
        {
            let mut bench = Bench::new(links_are_busy);
            bench.1.is_idle = is_idle;
            bench.bears(silence_ms);
            let time = bench.time_until(Verdict::GivenUp, TICK);
            assert!(time >= Duration::from_secs(3) && time <= stretched(Duration::from_secs(12)), "{time:?}");
        }
    }

    #[test]
    fn the_coordinator_s_own_pauses_neither_count_nor_hide_a_dead_worker() {
        let mut bench = Bench::new(false);
        assert_eq!(bench.tick(Duration::from_secs(60)), Verdict::Sound);
        assert!(bench.time_until(Verdict::GivenUp, 10 * TICK) < stretched(Duration::from_secs(12)));
    }
}
