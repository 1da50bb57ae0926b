//! How fast each worker is.
//!
//! A worker says what its machine's host leaves it, which it knows at once and by itself. Any other cause, such as a narrow
//! link, shows only in the times of its tasks, and is learnt from those. journal/uneven-machines.md has the measurements.

use std::collections::BTreeMap;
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
const MAX_LAG: f64 = 4.0;
/// This is added to both of two times that are compared, so that short stages teach little.
const NOISE_S: f64 = 0.2;

pub struct Speed {
    /// The part of its processors that its host leaves it, now and over the last minute.
    served: f64,
    usually_served: f64,
    /// The logarithm of how many times slower than the others it has been, beyond what its host explains.
    lag: f64,
    /// For one core. It is 1 where nothing slows the worker.
    pub present: f64,
    /// The same over the last minute. Moving a chunk's home costs a read of the store, so homes go by this.
    pub usual: f64,
}

impl Default for Speed {
    fn default() -> Self {
        Self { served: 1.0, usually_served: 1.0, lag: 0.0, present: 1.0, usual: 1.0 }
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

/// How one worker did in one stage.
struct Showing {
    worker: WorkerId,
    /// A task waits for the slowest of three workers, so this is the time of one of its quicker tasks.
    task_s: f64,
    /// How long it had any task.
    busy_s: f64,
    /// Its tasks for each unit of the speed that it was thought to have.
    load: f64,
}

impl Showing {
    fn of(worker: &Worker, mut timings: Vec<Timing>) -> Self {
        timings.sort_unstable_by_key(|timing| timing.began);
        let (mut busy, mut until) = (Duration::ZERO, Time::ZERO);
        for &Timing { began, took, .. } in &timings {
            busy += (began + took).saturating_sub(until.max(began));
            until = until.max(began + took);
        }
        Self {
            worker: worker.member.id,
            task_s: quantile(timings.iter().map(|timing| timing.took.as_secs_f64()), 4),
            busy_s: busy.as_secs_f64(),
            load: timings.len() as f64 / worker.speed(),
        }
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

    /// Learns who is slow from the attempts of one stage, which all cost the same.
    pub fn learn(&mut self, timings: &[Timing]) {
        for (party, crew) in self.crews.iter_mut().enumerate() {
            let mut by_worker = BTreeMap::<WorkerId, Vec<Timing>>::new();
            timings
                .iter()
                .for_each(|&timing| by_worker.entry(timing.workers[party]).or_default().push(timing));
            let showing = |(id, own)| Some(Showing::of(crew.workers.get(&id)?, own));
            let all = Vec::from_iter(by_worker.into_iter().filter_map(showing));
            if all.len() < 2 {
                continue;
            }
            let usual_task_s = quantile(all.iter().map(|showing| showing.task_s), 2);
            let usual_load_s = quantile(all.iter().map(|showing| showing.busy_s / showing.load), 2);
            let lag = |showing: &Showing| {
                let times = [(showing.task_s, usual_task_s), (showing.busy_s, usual_load_s * showing.load)];
                let [of_task, of_all] =
                    times.map(|(real, usual)| ((real + NOISE_S) / (usual + NOISE_S)).ln());
                // Both must agree. More than its share makes a worker's tasks long, and less leaves it time to spare.
                0.0_f64.clamp(of_task.min(of_all), of_task.max(of_all))
            };
            let mean = all.iter().map(lag).sum::<f64>() / all.len() as f64;
            for showing in &all {
                let speed = &mut crew.workers.get_mut(&showing.worker).expect("it was just read").speed;
                speed.lag = (speed.lag + GAIN * (lag(showing) - mean)).clamp(-MAX_LAG, MAX_LAG);
            }
        }
    }
}
