//! How many bytes may be in flight, and whose go next.
//!
//! A *window* is what a link delivers in a round trip and a little *slack*, at the best rate that it has lately had. A link
//! that is not full returns those bytes in less than that time, so its rate and its window grow. At a full one the slack is
//! the queue. There is a window for the worker's own link, and one for the *path* to each machine, whose link may be the
//! narrower.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::{Rank, Ticket};

/// The slack of the most urgent job that sends. It must outlast the pauses of busy machines, or the link would run dry.
const LEADERS_SLACK: Duration = Duration::from_millis(25);
/// That of the others, which is how long they delay each of its rounds.
const FOLLOWERS_SLACK: Duration = Duration::from_millis(10);
/// Further slack, in round trips, so that a long link's window grows too.
const SLACK_TRIPS: f64 = 0.25;
/// No window is smaller.
const LEAST_WINDOW_BYTES: f64 = 128e3;
/// A rate is measured over this time.
const INTERVAL: Duration = Duration::from_millis(50);
/// Acknowledgments come in bursts, so each measurement has only this weight against those before it.
const WEIGHT: f64 = 0.25;
/// A rate that is not reached again is halved in so much of the time in which its window holds the leader back. Other
/// times show only that there was little to send.
const HALF_LIFE: Duration = Duration::from_secs(1);
/// Bytes that stay in flight count half as much against the worker's own link after this time. They are stuck at the other
/// end, and must not stall the other paths.
const STUCK_HALF_LIFE: Duration = Duration::from_millis(100);
/// A queue that has had no ticket for this long gets the next, so that its peer never takes it for lost.
const MAX_WAIT: Duration = Duration::from_secs(3);

/// The bytes on their way to one machine.
#[derive(Default)]
pub(super) struct Flight {
    /// Of the tickets that are held, and of those that were spent on what is not yet acknowledged.
    pub bytes: AtomicU64,
    /// Since the last review.
    acknowledged_bytes: AtomicU64,
    round_trip_us: AtomicU64,
}

impl Flight {
    pub fn note_acknowledged(&self, bytes: u64, round_trip: Duration) {
        self.bytes.fetch_sub(bytes, Relaxed);
        self.acknowledged_bytes.fetch_add(bytes, Relaxed);
        self.round_trip_us.store(round_trip.as_micros() as u64, Relaxed);
    }
}

#[derive(Default)]
struct Rate {
    /// The best of late.
    bytes_per_s: f64,
    present_bytes_per_s: f64,
    /// In this interval.
    acknowledged_bytes: u64,
    held_back: Duration,
    holds_leader_back: bool,
}

impl Rate {
    /// Takes note of the `time` since the last review, and of the `interval` that it has completed, if any.
    fn review(&mut self, acknowledged_bytes: u64, time: Duration, interval: Option<Duration>) {
        self.acknowledged_bytes += acknowledged_bytes;
        if std::mem::take(&mut self.holds_leader_back) {
            self.held_back += time;
        }
        if let Some(interval) = interval {
            let measured = std::mem::take(&mut self.acknowledged_bytes) as f64 / interval.as_secs_f64();
            let kept = halved(std::mem::take(&mut self.held_back), HALF_LIFE);
            self.present_bytes_per_s += WEIGHT * (measured - self.present_bytes_per_s);
            self.bytes_per_s = self.present_bytes_per_s.max(kept * self.bytes_per_s);
        }
    }
}

fn halved(time: Duration, half_life: Duration) -> f64 {
    (-time.div_duration_f64(half_life)).exp2()
}

struct Path {
    flight: Arc<Flight>,
    rate: Rate,
    /// The part of the flight that counts against the worker's own link.
    moving_bytes: f64,
}

impl Path {
    /// The seconds in which a window's bytes should be acknowledged.
    fn span_s(&self, slack: Duration) -> f64 {
        (1.0 + SLACK_TRIPS) * 1e-6 * self.flight.round_trip_us.load(Relaxed) as f64 + slack.as_secs_f64()
    }

    fn flying_bytes(&self) -> f64 {
        self.flight.bytes.load(Relaxed) as f64
    }

    fn has_room(&self, slack: Duration) -> bool {
        self.flying_bytes() < LEAST_WINDOW_BYTES.max(self.rate.bytes_per_s * self.span_s(slack))
    }
}

/// A message's bytes, and who gets its ticket.
type Request = (u64, Box<dyn FnOnce(Ticket) + Send>);

/// One job's messages that wait to go to one machine.
struct Queue {
    rank: Arc<Rank>,
    to: IpAddr,
    requests: VecDeque<Request>,
    waits_since: Instant,
}

pub(super) struct Windows {
    own: Rate,
    paths: HashMap<IpAddr, Path>,
    /// Those of one rank take turns.
    queues: Vec<Queue>,
    reviewed: Instant,
    interval_began: Instant,
}

impl Windows {
    pub fn new(now: Instant) -> Self {
        let (own, paths, queues) = Default::default();
        Self { own, paths, queues, reviewed: now, interval_began: now }
    }

    pub fn flight_to(&mut self, to: IpAddr) -> Arc<Flight> {
        let rate = Rate { bytes_per_s: self.own.bytes_per_s, ..Rate::default() };
        self.paths
            .entry(to)
            .or_insert(Path { flight: Arc::default(), rate, moving_bytes: 0.0 })
            .flight
            .clone()
    }

    /// A request for a machine to which there is no path is dropped.
    pub fn ask(&mut self, to: IpAddr, rank: &Arc<Rank>, request: Request, leader: usize, now: Instant) {
        if self.is_idle() {
            self.reviewed = now;
        }
        match self.queues.iter_mut().find(|queue| queue.to == to && Arc::ptr_eq(&queue.rank, rank)) {
            Some(queue) => queue.requests.push_back(request),
            None if self.paths.contains_key(&to) => {
                self.queues.push(Queue {
                    rank: rank.clone(),
                    to,
                    requests: [request].into(),
                    waits_since: now,
                });
                self.give_tickets(leader, now);
            }
            None => {}
        }
    }

    /// Takes in what has been acknowledged, and fills the room. Returns whether anything is in flight, or waits.
    pub fn review(&mut self, leader: usize, now: Instant) -> bool {
        let time = now.saturating_duration_since(std::mem::replace(&mut self.reviewed, now));
        let interval = Some(now - self.interval_began).filter(|&interval| interval >= INTERVAL);
        let (mut all_bytes, moving) = (0, halved(time, STUCK_HALF_LIFE));
        for path in self.paths.values_mut() {
            let bytes = path.flight.acknowledged_bytes.swap(0, Relaxed);
            path.rate.review(bytes, time, interval);
            path.moving_bytes = path.flying_bytes().min(moving * path.moving_bytes);
            all_bytes += bytes;
        }
        self.own.review(all_bytes, time, interval);
        if interval.is_some() {
            self.interval_began = now;
            let is_awaited = |to: &IpAddr| self.queues.iter().any(|queue| queue.to == *to);
            self.paths.retain(|to, path| Arc::strong_count(&path.flight) > 1 || is_awaited(to));
        }
        self.give_tickets(leader, now);
        !self.is_idle()
    }

    fn is_idle(&self) -> bool {
        self.queues.is_empty() && self.paths.values().all(|path| path.flying_bytes() == 0.0)
    }

    /// Paths differ in their round trips, so each counts with the rate at which its bytes should leave.
    fn has_room(&self, slack: Duration) -> bool {
        let moving = |path: &Path| path.moving_bytes.min(path.flying_bytes());
        self.paths.values().map(moving).sum::<f64>() < LEAST_WINDOW_BYTES
            || self.paths.values().map(|path| moving(path) / path.span_s(slack)).sum::<f64>()
                < self.own.bytes_per_s
    }

    fn give_tickets(&mut self, leader: usize, now: Instant) {
        while let Some(place) = self.next_queue(leader, now) {
            let mut queue = self.queues.remove(place);
            let (bytes, give) = queue.requests.pop_front().expect("no queue is empty");
            let path = self.paths.get_mut(&queue.to).expect("a queue keeps its path");
            path.moving_bytes = path.moving_bytes.min(path.flying_bytes()) + bytes as f64;
            path.flight.bytes.fetch_add(bytes, Relaxed);
            give(Ticket { flight: path.flight.clone(), bytes });
            if !queue.requests.is_empty() {
                self.queues.push(Queue { waits_since: now, ..queue });
            }
        }
    }

    /// The most urgent queue whose path has room, if the worker's own link has too.
    fn next_queue(&mut self, leader: usize, now: Instant) -> Option<usize> {
        let rank = |queue: &Queue| (now < queue.waits_since + MAX_WAIT).then(|| queue.rank.get());
        let leader = self.queues.iter().filter_map(rank).fold(leader, usize::min);
        let leads = |rank: Option<usize>| rank <= Some(leader);
        let slack = |rank| if leads(rank) { LEADERS_SLACK } else { FOLLOWERS_SLACK };
        let has_room = |&(rank, place): &(_, usize)| {
            let path = self.paths.get_mut(&self.queues[place].to).expect("a queue keeps its path");
            let has_room = path.has_room(slack(rank));
            path.rate.holds_leader_back |= !has_room && leads(rank);
            has_room
        };
        let (rank, place) = self.queues.iter().map(rank).zip(0..).filter(has_room).min()?;
        let has_room = self.has_room(slack(rank));
        self.own.holds_leader_back |= !has_room && leads(rank);
        has_room.then_some(place)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    const STEP: Duration = Duration::from_millis(1);
    const MESSAGE_BYTES: u64 = 256_000;

    /// It keeps so many messages `ahead`: each that is acknowledged has another follow.
    struct Job {
        rank: usize,
        machine: u8,
        ahead: usize,
    }

    /// The worker's link, and then the receiver's, each first come, first served. Machine 0's is never the narrower.
    struct Way {
        mbit: fn(Duration) -> f64,
        machine_1_mbit: f64,
        round_trip_ms: u64,
    }

    /// Of the last 10 s of 20: each job's megabits a second, and the longest time that a message spent in the network's queues.
    fn run(way: &Way, jobs: &[Job]) -> (Vec<f64>, Duration) {
        let (start, round_trip) = (Instant::now(), Duration::from_millis(way.round_trip_ms));
        let (mut windows, (give, given)) = (Windows::new(start), mpsc::channel());
        let leader = jobs.iter().map(|job| job.rank).min().unwrap();
        let addresses = Vec::from_iter(jobs.iter().map(|job| IpAddr::from([10, 0, 0, job.machine])));
        let flights = Vec::from_iter(addresses.iter().map(|&to| windows.flight_to(to)));
        flights.iter().for_each(|flight| flight.note_acknowledged(0, round_trip));
        let ranks = Vec::from_iter(jobs.iter().map(|job| Arc::new(Rank(job.rank.into()))));
        let mut asking = Vec::from_iter((0..jobs.len()).flat_map(|job| vec![job; jobs[job].ahead]));
        let (mut free_at, mut flying) = ([Duration::ZERO; 2], Vec::new());
        let (mut mbit, mut longest) = (vec![0.0; jobs.len()], Duration::ZERO);
        let sending = |mbit: f64| Duration::from_secs_f64(8e-6 * MESSAGE_BYTES as f64 / mbit);
        for time in (0..20_000).map(|step| STEP * step) {
            let is_measured = time >= Duration::from_secs(10);
            for job in asking.drain(..) {
                let give = give.clone();
                let request: Request =
                    (MESSAGE_BYTES, Box::new(move |ticket| give.send((job, ticket)).unwrap()));
                windows.ask(addresses[job], &ranks[job], request, leader, start + time);
            }
            for (job, ticket) in given.try_iter() {
                // As if it were spent.
                std::mem::forget(ticket);
                free_at[0] = free_at[0].max(time) + sending((way.mbit)(time));
                if jobs[job].machine == 1 {
                    free_at[1] = free_at[1].max(free_at[0]) + sending(way.machine_1_mbit);
                }
                let arrives = free_at[usize::from(jobs[job].machine == 1)];
                flying.push((arrives + round_trip, job));
                longest = longest.max(if is_measured { arrives - time } else { Duration::ZERO });
            }
            for (_, job) in flying.extract_if(.., |(acknowledged, _)| *acknowledged <= time) {
                flights[job].note_acknowledged(MESSAGE_BYTES, round_trip);
                mbit[job] += if is_measured { 8e-7 * MESSAGE_BYTES as f64 } else { 0.0 };
                asking.push(job);
            }
            windows.review(leader, start + time);
        }
        (mbit, longest)
    }

    fn greedy(rank: usize, machine: u8) -> Job {
        Job { rank, machine, ahead: 2000 }
    }

    const USUAL: Way = Way { mbit: |_| 2000.0, machine_1_mbit: 500.0, round_trip_ms: 10 };

    #[test]
    fn a_job_fills_any_link_and_keeps_its_queue_short() {
        let drops: fn(Duration) -> f64 = |time| if time.as_secs() < 5 { 4000.0 } else { 500.0 };
        for (mbit, round_trip_ms) in [(drops, 10), (|_| 200.0, 1), (|_| 25_000.0, 0), (|_| 2000.0, 80)] {
            let (rates, longest) = run(&Way { mbit, round_trip_ms, ..USUAL }, &[greedy(0, 0)]);
            assert!(rates[0] > 0.97 * mbit(Duration::MAX), "{rates:?}");
            assert!(longest < 2 * LEADERS_SLACK + Duration::from_millis(round_trip_ms / 3), "{longest:?}");
        }
    }

    #[test]
    fn the_more_urgent_job_has_the_link_and_no_other_starves() {
        let (rates, _) = run(&USUAL, &[greedy(2, 0), greedy(1, 2), greedy(1, 3)]);
        assert!(rates[0] > 0.0 && rates[0] < 10.0 && rates[1].min(rates[2]) > 970.0, "{rates:?}");
    }

    #[test]
    fn lower_ranks_fill_what_is_left_and_hardly_delay_a_round() {
        let (rates, longest) = run(&USUAL, &[Job { ahead: 1, ..greedy(0, 0) }, greedy(1, 0), greedy(2, 2)]);
        assert!(rates[0] + rates[1] > 1940.0 && longest < 2 * FOLLOWERS_SLACK, "{rates:?} {longest:?}");
    }

    #[test]
    fn a_narrow_or_dead_machine_holds_up_only_what_goes_to_it() {
        for machine_1_mbit in [500.0, 1e-6] {
            let (rates, _) = run(&Way { machine_1_mbit, ..USUAL }, &[greedy(0, 1), greedy(1, 0)]);
            assert!(rates[0] + 1.0 > 0.95 * machine_1_mbit && rates[0] + rates[1] > 1900.0, "{rates:?}");
        }
    }
}
