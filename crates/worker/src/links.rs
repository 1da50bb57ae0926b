//! Which of a worker's links are dead, slow or lossy.
//!
//! A probe opens a TCP connection to the very port that the work would use, and resets it. The other machine's
//! kernel answers, so a worker that is merely busy is not taken for a dead link. The worker only reports what it
//! finds: the scheduler decides how to go round it.
//!
//! A full link delays and drops probes as a faulty one does, and leaving its workers out only fills the others'. So
//! no link is newly called slow while the party's work moves many bytes. One that holds that work up is found as soon
//! as the bytes stop.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio_util::sync::{CancellationToken, DropGuard};
use trefoil_node::meter::{Meter, PROBE_PERIOD};
use trefoil_node::probe_port;
use trefoil_protocol::links::{ImpairedLink, Impairment, Neighbour, Target};
use trefoil_protocol::work::AttemptState::Going;
use trefoil_protocol::work::WorkerEvent;
use trefoil_wire::{PARTIES, Party, Peak, vital};

use crate::Worker;

/// The most probes in one period, however many workers there are.
const MAX_PROBES: usize = 32;
/// A link is slow if it takes twice as long as the best of its like, and this much more.
const SLOW_SLACK: Duration = Duration::from_millis(50);
/// How long a link that has recovered is still avoided. A narrow link seems sound as soon as it carries no work, so
/// the time doubles with each relapse.
const FIRST_PROBATION: Duration = Duration::from_secs(4);
const MAX_PROBATION: Duration = Duration::from_secs(120);
/// A full link drops probes in bursts. So while the links are busy, a sound one must seem dead for this much longer.
const BUSY_PATIENCE: Duration = Duration::from_secs(6);

struct Link {
    /// `host:port`.
    address: String,
    meter: Meter,
    last_probed: Option<Instant>,
    impairment: Option<Impairment>,
    seems_dead_since: Option<Instant>,
    /// When the probes last showed something wrong, and for how long that counts against the link.
    probation: Option<(Instant, Duration)>,
}

impl Link {
    fn new(address: String) -> Self {
        Self {
            address,
            meter: Meter::default(),
            last_probed: None,
            impairment: None,
            seems_dead_since: None,
            probation: None,
        }
    }

    fn judge(&mut self, limit: Duration, is_busy: bool, now: Instant) {
        self.seems_dead_since = self.meter.is_dead(now).then(|| self.seems_dead_since.unwrap_or(now));
        let patience = if is_busy && self.impairment.is_none() { BUSY_PATIENCE } else { Duration::ZERO };
        let found = match self.seems_dead_since.is_some_and(|since| now - since >= patience) {
            true => Some(Impairment::Dead),
            false => self.meter.is_slower_than(limit).then_some(Impairment::Slow),
        };
        if found.is_some() {
            let length = match self.probation {
                Some((_, length)) if self.impairment.is_some() => length,
                Some((last, length)) if now - last < 2 * MAX_PROBATION => MAX_PROBATION.min(2 * length),
                _ => FIRST_PROBATION,
            };
            self.probation = Some((now, length));
        }
        let is_on_probation = self.probation.is_some_and(|(last, length)| now - last < length);
        self.impairment = found.or(is_on_probation.then_some(Impairment::Slow));
    }
}

/// All of one worker's links.
pub struct Links {
    party: Party,
    links: Mutex<BTreeMap<Target, Link>>,
    /// How late the thread of the probes wakes up. A probe seems that much slower, through no fault of its link.
    own_lag: Mutex<Peak>,
    are_busy: AtomicBool,
}

impl Links {
    /// `store` is the address of the party's store, if that is a server.
    pub fn new(party: Party, store: Option<String>) -> Self {
        let links = store.map(|address| (Target::Store, Link::new(address)));
        Self {
            party,
            links: Mutex::new(links.into_iter().collect()),
            own_lag: Mutex::default(),
            are_busy: false.into(),
        }
    }

    /// Takes the coordinator's word on whether probes may now wait behind the party's own traffic.
    pub fn set_busy(&self, are_busy: bool) {
        self.are_busy.store(are_busy, Ordering::Relaxed);
    }

    /// Takes the list of all other workers.
    pub fn set_neighbours(&self, neighbours: impl Iterator<Item = Neighbour>) {
        let listed: BTreeMap<_, _> =
            neighbours.map(|other| (Target::Worker(other.party, other.id), other.address)).collect();
        let mut links = self.links.lock();
        links.retain(|target, _| *target == Target::Store || listed.contains_key(target));
        for (target, address) in listed {
            links.entry(target).or_insert_with(|| Link::new(address.to_string()));
        }
    }

    /// The links that were not sound at the last review.
    pub fn impaired(&self) -> Vec<ImpairedLink> {
        let links = self.links.lock();
        links
            .iter()
            .filter_map(|(&to, link)| Some(ImpairedLink { to, impairment: link.impairment? }))
            .collect()
    }

    pub fn has_store(&self) -> bool {
        self.links.lock().get(&Target::Store).is_none_or(|link| link.impairment != Some(Impairment::Dead))
    }

    /// The party that a link leads into.
    fn party_of(&self, target: &Target) -> Party {
        match target {
            Target::Worker(party, _) => *party,
            Target::Store => self.party,
        }
    }

    /// Judges every link, and returns those to probe now: one in turn, those `in_use`, and all that lead into a party
    /// to which some link is in doubt. So an idle worker sends four probes a second.
    fn review(&self, in_use: &BTreeSet<Target>, now: Instant) -> Vec<(Target, String)> {
        let mut links = self.links.lock();
        let slack = SLOW_SLACK + 3 * self.own_lag.lock().at(now);
        let (mut best, mut in_doubt) = ([Duration::MAX; PARTIES], [false; PARTIES]);
        for (target, link) in links.iter() {
            // A link inside the party should be no slower than any other.
            for party in [self.party_of(target), self.party] {
                best[party] = best[party].min(link.meter.mean_delay().unwrap_or(Duration::MAX));
            }
        }
        for (target, link) in links.iter_mut() {
            let party = self.party_of(target);
            let limit = best[party].saturating_mul(2).saturating_add(slack);
            link.judge(limit, self.are_busy.load(Ordering::Relaxed), now);
            in_doubt[party] |= link.meter.is_awaited() || link.meter.has_exceeded(limit);
        }

        let mut queue: Vec<_> = links.iter_mut().collect();
        queue.sort_by_key(|(_, link)| link.last_probed);
        let mut due: Vec<_> = (queue.into_iter().enumerate())
            .filter(|(place, (target, _))| {
                *place == 0 || in_use.contains(target) || in_doubt[self.party_of(target)]
            })
            .map(|(_, link)| link)
            .collect();
        // Those that are about to be decided come first.
        due.sort_by_key(|(_, link)| !link.meter.is_awaited() || link.meter.is_dead(now));
        due.truncate(MAX_PROBES);
        let send = |(target, link): (&Target, &mut Link)| {
            link.meter.sent(now);
            link.last_probed = Some(now);
            (*target, link.address.clone())
        };
        due.into_iter().map(send).collect()
    }

    fn record(&self, target: Target, delay: Option<Duration>) {
        let is_excused = |link: &Link| link.impairment.is_none() && self.are_busy.load(Ordering::Relaxed);
        match (self.links.lock().get_mut(&target), delay) {
            (Some(link), Some(_)) if is_excused(link) => link.meter.answered_untimed(),
            (Some(link), None) if is_excused(link) => {}
            (Some(link), Some(delay)) => link.meter.answered(delay),
            (Some(link), None) => link.meter.lost(),
            (None, _) => {}
        }
    }
}

impl Worker {
    /// Watches the links until the result is dropped. It takes a thread and a runtime of its own: behind the thousands
    /// of reads of a large merge, the probes would wait so long that every link seemed dead.
    pub(crate) fn start_watching_links(self: &Arc<Self>) -> io::Result<DropGuard> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (worker, stop) = (self.clone(), CancellationToken::new());
        let guard = stop.clone().drop_guard();
        let watch = move || runtime.block_on(stop.run_until_cancelled(worker.watch_links()));
        std::thread::Builder::new().name("link probes".into()).spawn(|| vital::run(watch))?;
        Ok(guard)
    }

    /// Probes the worker's links for ever, and tells the coordinator of each change.
    async fn watch_links(&self) {
        let (mut probes, mut known) = (JoinSet::new(), Vec::new());
        loop {
            let due = Instant::now() + PROBE_PERIOD;
            tokio::time::sleep_until(due.into()).await;
            self.links.own_lag.lock().note(due.elapsed().min(2 * PROBE_PERIOD), Instant::now());
            while let Some(Ok((target, delay))) = probes.try_join_next() {
                self.links.record(target, delay);
            }
            for (target, address) in self.links.review(&self.links_in_use(), Instant::now()) {
                probes.spawn(async move { (target, probe_port(&address).await) });
            }
            let impaired = self.links.impaired();
            for link in impaired.iter().filter(|link| !known.contains(*link)) {
                tracing::warn!("the link to {} is {}", link.to, link.impairment);
            }
            if impaired != known {
                self.holdings.lock().tell(WorkerEvent::Links(impaired.clone()));
                known = impaired;
            }
            known.iter().for_each(|link| self.hang_up_if_dead(link));
        }
    }

    fn links_in_use(&self) -> BTreeSet<Target> {
        let (holdings, own) = (self.holdings.lock(), self.endpoint.party());
        let mut in_use = BTreeSet::new();
        for attempt in holdings.attempts.values().filter(|attempt| matches!(attempt.state(), Going(_))) {
            let partners = attempt.placement.workers.iter().enumerate().filter(|(party, _)| *party != own);
            in_use.extend(partners.map(|(party, &id)| Target::Worker(party, id)).chain([Target::Store]));
        }
        let called = holdings.siblings.iter().filter(|sibling| self.siblings.is_called(sibling.address));
        in_use.extend(called.map(|sibling| Target::Worker(own, sibling.id)));
        in_use
    }

    /// Whoever waits on a dead link is told so, and no stalled connection is used again when it has recovered.
    fn hang_up_if_dead(&self, link: &ImpairedLink) {
        let ImpairedLink { to: Target::Worker(party, id), impairment: Impairment::Dead } = *link else {
            return;
        };
        if party != self.endpoint.party() {
            self.mesh.hang_up(party, id);
        } else if let Some(sibling) = self.holdings.lock().siblings.iter().find(|sibling| sibling.id == id) {
            self.siblings.forget(sibling.address);
        }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_protocol::schedule::WorkerId;

    use super::*;

    fn worker(party: Party, run: u64) -> Neighbour {
        let address = ([10, 0, party as u8, run as u8], 1).into();
        Neighbour { party, id: WorkerId { run, socket: address }, address }
    }

    fn target(party: Party, run: u64) -> Target {
        Target::Worker(party, worker(party, run).id)
    }

    /// A worker of party 0, among three in each party, in simulated time.
    struct Bench(Links, Instant);

    impl Bench {
        fn new() -> Self {
            let links = Links::new(0, Some("store:9000".into()));
            links.set_neighbours((1..9).map(|number| worker(number / 3, number as u64 % 3)));
            Self(links, Instant::now())
        }

        /// Returns how many probes were sent.
        fn run(&mut self, seconds: u32, delay_ms: impl Fn(Target) -> Option<u64>) -> usize {
            let period = |_| {
                self.1 += PROBE_PERIOD;
                let due = self.0.review(&BTreeSet::new(), self.1);
                due.iter().for_each(|(to, _)| self.0.record(*to, delay_ms(*to).map(Duration::from_millis)));
                due.len()
            };
            (0..4 * seconds).map(period).sum()
        }

        fn found(&self) -> Vec<(Target, Impairment)> {
            self.0.impaired().into_iter().map(|link| (link.to, link.impairment)).collect()
        }
    }

    #[test]
    fn a_distant_party_is_not_slow_and_an_idle_worker_probes_little() {
        let mut bench = Bench::new();
        let probes = bench.run(60, |to| Some(if let Target::Worker(2, _) = to { 300 } else { 1 }));
        assert_eq!((probes, bench.found()), (4 * 60, vec![]));
    }

    #[test]
    fn a_worker_that_is_short_of_processors_does_not_blame_its_links() {
        let mut bench = Bench::new();
        bench.0.own_lag.lock().note(Duration::from_millis(200), bench.1);
        bench.run(6, |to| Some(if to == target(1, 2) { 200 } else { 10 }));
        assert_eq!(bench.found(), []);
    }

    #[test]
    fn full_links_are_not_slow_but_dead_ones_and_those_that_hold_the_work_up_are_found() {
        let mut bench = Bench::new();
        let delays = |queued_ms| {
            move |to| match to {
                Target::Store => None,
                Target::Worker(0, _) => Some(queued_ms),
                _ => Some(if to == target(1, 2) { 200 } else { 10 }),
            }
        };
        bench.0.set_busy(true);
        bench.run(60, delays(300));
        assert_eq!(bench.found(), [(Target::Store, Impairment::Dead)]);
        for (are_busy, queued_ms) in [(false, 1), (true, 300)] {
            bench.0.set_busy(are_busy);
            bench.run(10, delays(queued_ms));
            assert_eq!(bench.found(), [(target(1, 2), Impairment::Slow), (Target::Store, Impairment::Dead)]);
        }
    }

    #[test]
    fn a_full_link_that_drops_all_probes_for_a_few_seconds_is_not_dead() {
        let mut bench = Bench::new();
        bench.0.set_busy(true);
        for delay_ms in [None, Some(10), None] {
            bench.run(5, |_| delay_ms);
            assert_eq!(bench.found(), []);
        }
    }

    #[test]
    fn dead_and_slow_links_are_named_and_later_forgiven() {
        let mut bench = Bench::new();
        bench.run(6, |to| match to {
            Target::Store => None,
            _ => Some(if to == target(1, 2) { 200 } else { 10 }),
        });
        assert_eq!(bench.found(), [(target(1, 2), Impairment::Slow), (Target::Store, Impairment::Dead)]);
        bench.run(1, |_| Some(10));
        assert_eq!(bench.found(), [(target(1, 2), Impairment::Slow), (Target::Store, Impairment::Slow)]);
        bench.run(8, |_| Some(10));
        assert_eq!(bench.found(), []);
    }
}
