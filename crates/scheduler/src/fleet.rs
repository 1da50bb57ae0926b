//! The three parties' workers together.

use std::collections::BTreeSet;
use std::time::Duration;

use trefoil_protocol::schedule::{Capacity, Member, StoreRoom, WorkerId};
use trefoil_wire::{PARTIES, Party};

use crate::Time;
use crate::crew::{Chunk, Crew, Need, Worker};
use crate::job::Size;
use crate::load::{Allowance, Charge, Claim};

/// The time of a flight is the least of those that were seen lately: it rises by this part of the way to a longer one.
const FLIGHT_RISE: f64 = 0.01;
const MAX_FLIGHT: Duration = Duration::from_secs(1);
/// How soon a worker's slowness is forgotten, if nothing confirms it.
const SLOWNESS_HALF_LIFE: Duration = Duration::from_secs(30);

/// One worker of each party.
pub type Team = [WorkerId; PARTIES];

#[derive(Default)]
pub struct Fleet {
    crews: [Crew; PARTIES],
    last_pass: Time,
    /// The workers that have come, gone or changed since the jobs were last told.
    changed: BTreeSet<(Party, WorkerId)>,
    /// What the party with least has: cores, bytes of memory, and megabits a second.
    cores: u64,
    memory_bytes: u64,
    link_mbit: u64,
}

impl Fleet {
    pub fn replace(&mut self, party: Party, members: &[Member]) {
        let crew = &mut self.crews[party];
        let gone = crew.workers.extract_if(.., |id, _| members.iter().all(|member| member.id != *id));
        self.changed.extend(gone.map(|(id, _)| (party, id)));
        self.changed.extend(members.iter().map(|member| (party, member.id)));
        members.iter().for_each(|&member| crew.insert(member));
        self.take_stock();
    }

    pub fn update(&mut self, party: Party, member: Member) {
        self.changed.insert((party, member.id));
        self.crews[party].insert(member);
        self.take_stock();
    }

    pub fn remove(&mut self, party: Party, worker: WorkerId) {
        if self.crews[party].workers.remove(&worker).is_some() {
            self.changed.insert((party, worker));
            self.take_stock();
        }
    }

    pub fn take_changed(&mut self) -> BTreeSet<(Party, WorkerId)> {
        std::mem::take(&mut self.changed)
    }

    /// Whether a worker is suspected, or `None` if it has gone.
    pub fn suspects(&self, party: Party, worker: WorkerId) -> Option<bool> {
        self.crews[party].workers.get(&worker).map(|worker| worker.member.suspected)
    }

    pub fn is_manned(&self) -> bool {
        self.crews.iter().all(|crew| !crew.workers.is_empty())
    }

    /// Whether no worker is charged with anything.
    #[cfg(test)]
    pub fn is_idle(&self) -> bool {
        self.crews.iter().all(Crew::is_idle)
    }

    /// Whether an attempt could be placed on other workers than it was.
    pub fn has_choice(&self) -> bool {
        self.crews.iter().any(|crew| crew.available().nth(1).is_some())
    }

    /// Adds up what the workers offer, after a change among them.
    fn take_stock(&mut self) {
        let least = |each: fn(Capacity) -> u64| {
            let capacities = |crew: &Crew| {
                crew.workers.values().map(|it| each(it.member.capacity)).fold(0, u64::saturating_add)
            };
            self.crews.iter().map(capacities).min().unwrap_or(0)
        };
        (self.cores, self.memory_bytes, self.link_mbit) = (
            least(|it| it.cores.into()),
            least(|it| it.memory_bytes),
            least(|it| it.link_mbit.map_or(u64::MAX, u64::from)),
        );
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    pub fn set_store(&mut self, party: Party, store: StoreRoom) {
        self.crews[party].store = store;
    }

    pub fn store_room_bytes(&self) -> u64 {
        self.crews.iter().map(|crew| crew.store.bytes).fold(u64::MAX, u64::min)
    }

    pub fn has_remote_store(&self) -> bool {
        self.crews.iter().any(|crew| crew.store.is_remote)
    }

    pub fn note_round_trip(&mut self, party: Party, round_trip: Duration) {
        let (seen, flight) = ((round_trip / 2).min(MAX_FLIGHT), &mut self.crews[party].flight);
        let known = flight.unwrap_or(seen);
        *flight = Some(seen.min(known + seen.saturating_sub(known).mul_f64(FLIGHT_RISE)));
    }

    /// How long a job would keep all processors busy, or all links if that is longer.
    pub fn time_busy(&self, size: &Size) -> Duration {
        let sending = Duration::from_micros(size.sent_bytes.saturating_mul(8) / self.link_mbit.max(1));
        Duration::from_nanos(size.work / self.cores.max(1)).max(sending)
    }

    /// How long a job would take if it had the workers to itself.
    pub fn time_alone(&self, size: &Size) -> Duration {
        let flight = self.crews.iter().filter_map(|crew| crew.flight).max().unwrap_or_default();
        self.time_busy(size) + flight * size.rounds
    }

    pub fn begin_pass(&mut self, now: Time) {
        let kept = 0.5_f64.powf((now - self.last_pass).div_duration_f64(SLOWNESS_HALF_LIFE));
        self.last_pass = now;
        self.crews.iter_mut().for_each(|crew| crew.forget_slowness(kept));
    }

    /// Takes back what an attempt on `team` was charged `before`, and charges it anew.
    pub fn recharge(&mut self, team: &Team, before: Option<Charge>, after: Option<Charge>) {
        if before == after {
            return;
        }
        for (crew, &id) in self.crews.iter_mut().zip(team) {
            crew.change_load(id, |load| {
                before.inspect(|charge| load.remove(charge));
                after.inspect(|charge| load.add(charge));
            });
        }
    }

    /// Whether `claim` fits on each worker of `team`, beside what it has been charged.
    pub fn can_hold(&self, team: &Team, claim: &Claim, allowance: Allowance) -> bool {
        self.crews.iter().zip(team).all(|(crew, id)| {
            let worker = crew.workers.get(id);
            worker.is_none_or(|worker| crew.load(*id).can_hold(worker.member.capacity, claim, allowance))
        })
    }

    /// Finds room on one worker of each party: on those that have the task's `lane`, if they can take it.
    pub fn choose(&self, need: &Need, lane: Option<Team>) -> Option<Team> {
        let ([a, b, c], lane_at) = (&self.crews, |party: Party| lane.map(|team| team[party]));
        let first = a.choose(need, lane_at(0), None)?;
        let place = Some(a.workers.range(..first).count());
        Some([first, b.choose(need, lane_at(1), place)?, c.choose(need, lane_at(2), place)?])
    }

    /// Learns who is slow from the times that the attempts of one stage took, which should all be `usual`.
    pub fn learn(&mut self, timings: &[(Duration, Team)], usual: Duration) {
        for (party, crew) in self.crews.iter_mut().enumerate() {
            crew.learn(timings.iter().map(|(time, team)| (*time, team[party])), usual);
        }
    }
}

/// What [`crate::lanes`] needs to know.
impl Fleet {
    /// For each of so many `chunks`, the workers that have it in their caches.
    pub fn homes(&mut self, chunks: usize) -> Option<Vec<Team>> {
        let [a, b, c] = self.crews.each_mut().map(|crew| crew.homes(chunks));
        Some(a?.into_iter().zip(b?).zip(c?).map(|((a, b), c)| [a, b, c]).collect())
    }

    /// Makes `team` the home of a chunk that has none: an earlier scheduler has filled their caches with it.
    pub fn adopt_home(&mut self, chunk: Chunk, team: &Team) {
        self.crews.iter_mut().zip(team).for_each(|(crew, &id)| crew.adopt_home(chunk, id));
    }

    /// The usual partners: the workers that have the same place in their parties.
    pub fn teams(&self) -> Vec<Team> {
        let crews = self.crews.each_ref().map(|crew| crew.workers.keys().copied().collect::<Vec<_>>());
        let count = if self.is_manned() { crews.iter().map(Vec::len).fold(0, usize::max) } else { 0 };
        (0..count).map(|place| crews.each_ref().map(|crew| crew[place % crew.len()])).collect()
    }

    fn all_of(&self, team: &Team, test: impl Fn(&Worker) -> bool) -> bool {
        self.crews.iter().zip(team).all(|(crew, id)| crew.workers.get(id).is_some_and(&test))
    }

    pub fn takes_work(&self, team: &Team) -> bool {
        self.all_of(team, Worker::takes_work)
    }

    /// Whether all three take work, and are not known to be slow.
    pub fn is_fit(&self, team: &Team) -> bool {
        self.all_of(team, |worker| worker.takes_work() && !worker.is_slow())
    }

    pub fn add_backlog(&mut self, team: &Team, work: u64) {
        for (crew, &id) in self.crews.iter_mut().zip(team) {
            crew.change_load(id, |load| load.backlog += work);
        }
    }

    pub fn remove_backlog(&mut self, team: &Team, work: u64) {
        for (crew, &id) in self.crews.iter_mut().zip(team) {
            crew.change_load(id, |load| load.backlog -= work);
        }
    }

    /// The nanoseconds until the busiest worker of `team` would be through its backlog, and `more_work`.
    pub fn backlog_ns(&self, team: &Team, more_work: u64) -> f64 {
        let of = |(crew, id): (&Crew, &WorkerId)| {
            let work = (crew.load(*id).backlog + more_work) as f64;
            crew.workers.get(id).map_or(f64::INFINITY, |worker| work / worker.speed())
        };
        self.crews.iter().zip(team).map(of).fold(0.0, f64::max)
    }

    /// The same if each party's backlog were spread evenly.
    pub fn even_backlog_ns(&self) -> f64 {
        let of = |crew: &Crew| {
            crew.workers.keys().map(|&id| crew.load(id).backlog as f64).sum::<f64>() / crew.speed
        };
        self.crews.iter().map(of).fold(0.0, f64::max)
    }
}
