//! How fast each worker is.
//!
//! A worker says what its machine's host leaves it, which it knows at once and by itself. Any other cause, such as a narrow
//! link, shows only in the times of its tasks, and is learnt from those. journal/uneven-machines.md has the measurements.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use trefoil_protocol::schedule::WorkerId;
use trefoil_wire::Party;

use super::{Crew, Fleet, Trio, Worker};
use crate::Time;

const MIN_SERVED: f64 = 0.05;
/// A machine that is kept waiting also answers late, so its speed falls by this power of what its host leaves it.
const SERVED_POWER: f64 = 1.5;
/// The usual speed follows the present one with this half-life.
const USUAL_HALF_LIFE: Duration = Duration::from_secs(30);
/// How soon a lag is forgotten, if nothing confirms it.
const LAG_HALF_LIFE: Duration = Duration::from_secs(60);
/// The part of what one stage shows that is believed.
const GAIN: f64 = 0.6;
/// A lag within this is taken for chance. Hosts that steal make the times less even, and add their share to it.
const CHANCE_LAG: f64 = 0.2;
/// So many of a worker's attempts are remembered.
const MAX_DONE: usize = 256;
const MAX_LAG: f64 = 4.0;
/// This is added to both of two times that are compared, so that short stages teach little.
const NOISE_S: f64 = 0.2;

pub struct Speed {
    /// The part of its processors that its host leaves it, now and over the last minute.
    served: f64,
    usually_served: f64,
    /// The logarithm of how many times slower than the others it has been, beyond what its host explains.
    lag: f64,
    /// When each of its latest attempts began and ended, and its effort.
    done: VecDeque<(Time, Time, f64)>,
    /// For one core. It is 1 where nothing slows the worker.
    pub present: f64,
    /// The same over the last minute. Moving a chunk's home costs a read of the store, so homes go by this.
    pub usual: f64,
}

impl Default for Speed {
    fn default() -> Self {
        Self { served: 1.0, usually_served: 1.0, lag: 0.0, done: VecDeque::new(), present: 1.0, usual: 1.0 }
    }
}

impl Crew {
    /// Brings the workers' speeds up to date, after so much time has `passed`.
    pub(super) fn judge_speeds(&mut self, passed: Duration) {
        let kept = [USUAL_HALF_LIFE, LAG_HALF_LIFE].map(|life| 0.5_f64.powf(passed.div_duration_f64(life)));
        let stolen: f64 = self.workers.values().map(|worker| 1.0 - worker.speed.usually_served).sum();
        let chance = CHANCE_LAG + stolen / self.workers.len().max(1) as f64;
        self.has_laggard = false;
        for Worker { speed, .. } in self.workers.values_mut() {
            speed.usually_served = speed.served + (speed.usually_served - speed.served) * kept[0];
            speed.lag *= kept[1];
            let learnt = (speed.lag.clamp(-chance, chance) - speed.lag).exp();
            [speed.present, speed.usual] =
                [speed.served, speed.usually_served].map(|served| served.powf(SERVED_POWER) * learnt);
            self.has_laggard |= speed.lag > chance + CHANCE_LAG / 2.0;
        }
        self.usual_speed = self.workers.values().map(Worker::usual_speed).sum();
        self.cores = self.workers.values().map(Worker::cores).sum();
    }
}

/// An attempt that has settled, or was overtaken by another, from when it had its inputs.
#[derive(Clone, Copy)]
pub struct Timing {
    pub began: Time,
    pub took: Duration,
    pub workers: Trio,
}

impl Timing {
    fn end(&self) -> Time {
        self.began + self.took
    }
}

/// How one worker did in one stage.
struct Showing {
    worker: WorkerId,
    /// A task waits for the slowest of three workers, so this is the time of one of its quicker tasks.
    task_s: f64,
    /// From its first task's start to its last one's end.
    span_s: f64,
    /// The effort of all that it did in that time, for any job, for each unit of the speed that it was thought to have.
    load: f64,
}

impl Showing {
    fn of(worker: &Worker, timings: &[Timing]) -> Option<Self> {
        let (from, to) = (timings.iter().map(|it| it.began).min()?, timings.iter().map(Timing::end).max()?);
        let within = |&(began, end, effort): &(Time, Time, f64)| {
            let overlap = end.min(to).saturating_sub(began.max(from));
            if overlap.is_zero() { 0.0 } else { effort * overlap.div_duration_f64(end - began) }
        };
        Some(Self {
            worker: worker.member.id,
            task_s: quantile(timings.iter().map(|timing| timing.took.as_secs_f64()), 4),
            span_s: (to - from).as_secs_f64(),
            load: (1.0 + worker.speed.done.iter().map(within).sum::<f64>()) / worker.speed(),
        })
    }
}

/// The value at the end of the first of so many `parts`.
fn quantile(values: impl Iterator<Item = f64>, parts: usize) -> f64 {
    let mut values = Vec::from_iter(values);
    let place = (values.len() - 1) / parts;
    *values.select_nth_unstable_by(place, f64::total_cmp).1
}

impl Fleet {
    pub fn set_served(&mut self, party: Party, worker: WorkerId, percent: u8) {
        let served = (f64::from(percent) / 100.0).clamp(MIN_SERVED, 1.0);
        self.crews[party].workers.entry(worker).and_modify(|worker| worker.speed.served = served);
    }

    pub fn note_done(&mut self, timing: &Timing, effort: f64) {
        for (crew, id) in self.crews.iter_mut().zip(&timing.workers) {
            if let Some(Worker { speed, .. }) = crew.workers.get_mut(id) {
                speed.done.truncate(MAX_DONE - 1);
                speed.done.push_front((timing.began, timing.end(), effort));
            }
        }
    }

    /// Learns who is slow from the attempts of one stage, which all cost the same. Their `weight` is at most 1.
    pub fn learn(&mut self, timings: &[Timing], weight: f64) {
        for (party, crew) in self.crews.iter_mut().enumerate() {
            let mut by_worker = BTreeMap::<WorkerId, Vec<Timing>>::new();
            timings
                .iter()
                .for_each(|&timing| by_worker.entry(timing.workers[party]).or_default().push(timing));
            let showing = |(id, own): (_, Vec<_>)| Showing::of(crew.workers.get(&id)?, &own);
            let all = Vec::from_iter(by_worker.into_iter().filter_map(showing));
            if all.len() < 2 {
                continue;
            }
            let usual_task_s = quantile(all.iter().map(|showing| showing.task_s), 2);
            let usual_load_s = quantile(all.iter().map(|showing| showing.span_s / showing.load), 2);
            let lag = |showing: &Showing| {
                let times = [(showing.task_s, usual_task_s), (showing.span_s, usual_load_s * showing.load)];
                let [of_task, of_all] =
                    times.map(|(real, usual)| ((real + NOISE_S) / (usual + NOISE_S)).ln());
                // Both must agree. Other work makes a worker's tasks long through no fault, and little work leaves it time to spare.
                0.0_f64.clamp(of_task.min(of_all), of_task.max(of_all))
            };
            let mean = all.iter().map(lag).sum::<f64>() / all.len() as f64;
            for showing in &all {
                let speed = &mut crew.workers.get_mut(&showing.worker).expect("it was just read").speed;
                speed.lag = (speed.lag + weight * GAIN * (lag(showing) - mean)).clamp(-MAX_LAG, MAX_LAG);
            }
        }
    }
}
