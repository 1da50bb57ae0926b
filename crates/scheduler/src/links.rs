//! Which workers may get new tasks, and whose outputs can be read.
//!
//! One end of each dead or slow link is left out of the [`Fleet`], so that all the workers that get tasks can reach each
//! other. A worker that is left out still holds its outputs. Only its own party fetches them, so no link to another
//! party matters to those.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trefoil_protocol::links::{ImpairedLink, Impairment, Target};
use trefoil_protocol::schedule::{Member, Report, WorkerId};
use trefoil_wire::{PARTIES, Party};

use crate::Time;
use crate::complaints::Complaints;
use crate::fleet::Fleet;

/// Of one party. They bound what a corrupt one can make the scheduler remember.
const MAX_WORKERS: usize = 4096;
const MAX_LINKS: usize = 1 << 20;

pub type Node = (Party, WorkerId);

/// Whether a worker's outputs can be read just now.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    /// Its coordinator has no connection to it, or a worker that gets tasks cannot reach it. It may come back.
    Absent,
    Suspected,
    Heard,
}

#[derive(Clone, Copy)]
pub struct Standing {
    pub presence: Presence,
    /// Whether it is in the [`Fleet`].
    pub takes_tasks: bool,
}

/// All the workers that the parties have, and what they say of their links.
#[derive(Default)]
pub struct Links {
    members: BTreeMap<Node, Member>,
    impaired: BTreeMap<Node, Vec<ImpairedLink>>,
    complaints: Complaints,
    left_out: BTreeSet<Node>,
    /// Those of them from which some worker that remains cannot fetch.
    unreachable: BTreeSet<Node>,
    is_blocked: bool,
    has_changed: bool,
}

impl Links {
    /// Cuts a report down to what there is room for, and returns whether anything is left.
    pub fn has_room(&self, party: Party, report: &mut Report) -> bool {
        match report {
            Report::Hello { members, .. } => members.truncate(MAX_WORKERS),
            Report::Member(member) => {
                return self.members.contains_key(&(party, member.id))
                    || self.crew(party).count() < MAX_WORKERS;
            }
            Report::Links(worker, links) if !links.is_empty() => {
                let others = self.impaired.iter().filter(|(node, _)| node.0 == party && node.1 != *worker);
                links.truncate(MAX_LINKS.saturating_sub(others.map(|(_, links)| links.len()).sum()));
            }
            _ => {}
        }
        true
    }

    pub fn observe(&mut self, party: Party, report: &Report) {
        match report {
            Report::Hello { members, .. } => {
                self.members.retain(|(of, _), _| *of != party);
                self.members.extend(members.iter().map(|member| ((party, member.id), *member)));
            }
            Report::Member(member) => _ = self.members.insert((party, member.id), *member),
            Report::Gone(worker) => _ = self.members.remove(&(party, *worker)),
            Report::Links(worker, links) if links.is_empty() => _ = self.impaired.remove(&(party, *worker)),
            Report::Links(worker, links) => _ = self.impaired.insert((party, *worker), links.clone()),
            _ => return,
        }
        self.has_changed = true;
    }

    /// Takes note of a fetch that has failed, unless the cause is known. Its job has so much `patience`.
    pub fn note_complaint(&mut self, reader: WorkerId, holder: Node, patience: Duration, now: Time) {
        let is_unexplained = self.standing((holder.0, reader)).takes_tasks
            && self.standing(holder).presence == Presence::Heard
            && reader != holder.1;
        self.has_changed |= is_unexplained && self.complaints.note(reader, holder, patience, now);
    }

    pub fn standing(&self, node: Node) -> Standing {
        let member = self.members.get(&node);
        let presence = match member.filter(|_| !self.unreachable.contains(&node)) {
            None => Presence::Absent,
            Some(member) if member.suspected => Presence::Suspected,
            Some(_) => Presence::Heard,
        };
        Standing { presence, takes_tasks: member.is_some() && !self.left_out.contains(&node) }
    }

    #[cfg(test)]
    pub fn dead_links(&self) -> usize {
        self.links(Impairment::Dead).count()
    }

    /// Whether dead links leave no three workers, one of each party, that can reach each other.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// Takes out of `fleet` the workers that work must go round, and puts back those that it need not any more.
    pub fn steer(&mut self, fleet: &mut Fleet, now: Time) {
        self.has_changed |= self.complaints.forgive(now);
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        self.impaired.retain(|node, _| self.members.contains_key(node));
        self.complaints.retain(|node| self.members.contains_key(node));
        let are_sound = self.links(Impairment::Slow).next().is_none();
        let left_out = if are_sound { Some(BTreeSet::new()) } else { self.choose() };
        self.is_blocked = left_out.is_none();
        let before = std::mem::replace(&mut self.left_out, left_out.unwrap_or_default());
        for node in before.difference(&self.left_out) {
            self.members.get(node).inspect(|member| fleet.update(node.0, **member));
        }
        self.left_out.iter().for_each(|&(party, worker)| fleet.remove(party, worker));
        let needed = self.dead_fetches().filter(|[reader, _]| !self.left_out.contains(reader));
        self.unreachable = needed.map(|[_, holder]| holder).filter(|it| self.left_out.contains(it)).collect();
    }

    /// The dead links within the parties, each from the worker that cannot fetch to the one that it cannot reach.
    fn dead_fetches(&self) -> impl Iterator<Item = [Node; 2]> {
        self.links(Impairment::Dead).filter_map(|(from, to)| match to {
            Target::Worker(party, id) if party == from.0 && self.members.contains_key(&(party, id)) => {
                Some([from, (party, id)])
            }
            _ => None,
        })
    }

    /// Slow links are gone round only if that leaves each party half of its workers. More of them than that are the
    /// sign of a busy network, and leaving workers out would not help it.
    fn choose(&self) -> Option<BTreeSet<Node>> {
        let leaves_half = |left_out: &BTreeSet<Node>| {
            let of = |party| left_out.iter().filter(|node| node.0 == party).count();
            (0..PARTIES).all(|party| 2 * of(party) <= self.crew(party).count())
        };
        self.go_round(Impairment::Slow).filter(leaves_half).or_else(|| self.go_round(Impairment::Dead))
    }

    fn crew(&self, party: Party) -> impl Iterator<Item = Node> {
        self.members.keys().copied().filter(move |node| node.0 == party)
    }

    /// The workers to leave out, so that no link that is `at_least` so impaired remains; or `None` if there is no way.
    fn go_round(&self, at_least: Impairment) -> Option<BTreeSet<Node>> {
        let (conflicts, without_store) = (self.conflicts(at_least), self.without_store(at_least));
        let sizes: [usize; PARTIES] = std::array::from_fn(|party| self.crew(party).count());
        let mut candidates: Vec<Node> = self.members.keys().copied().collect();
        let cannot_fetch = BTreeSet::from_iter(self.dead_fetches().map(|[reader, _]| reader));
        // Of a link's two ends, keep the one that is fit, has fewer other troubles, and whose party needs it more. If
        // only one cannot fetch from the other, that one is left out, and both workers' outputs can still be read.
        candidates.sort_by_cached_key(|node| {
            let Member { suspected, draining, .. } = self.members[node];
            let is_unfit = suspected || draining || without_store.contains(node);
            (
                is_unfit,
                conflicts.count(node),
                sizes[node.0],
                cannot_fetch.contains(node),
                self.left_out.contains(node),
            )
        });
        let mut kept = BTreeSet::from(conflicts.first_sound_triple(&candidates)?);
        let mut left_out = BTreeSet::new();
        for node in candidates {
            match kept.contains(&node) || !without_store.contains(&node) && !conflicts.with_any(&node, &kept)
            {
                true => kept.insert(node),
                false => left_out.insert(node),
            };
        }
        Some(left_out)
    }

    fn links(&self, at_least: Impairment) -> impl Iterator<Item = (Node, Target)> {
        let all = self.impaired.iter().flat_map(|(&from, links)| links.iter().map(move |link| (from, link)));
        let probed =
            all.filter(move |(_, link)| link.impairment >= at_least).map(|(from, link)| (from, link.to));
        probed
            .chain(self.complaints.dead_links().map(|[from, (party, id)]| (from, Target::Worker(party, id))))
    }

    fn conflicts(&self, at_least: Impairment) -> Conflicts {
        let mut conflicts = Conflicts::default();
        for (from, to) in self.links(at_least) {
            if let Target::Worker(party, worker) = to
                && self.members.contains_key(&(party, worker))
            {
                conflicts.0.entry(from).or_default().insert((party, worker));
                conflicts.0.entry((party, worker)).or_default().insert(from);
            }
        }
        conflicts
    }

    /// If none of a party's workers reaches its store, all stay: they can still work from their caches.
    fn without_store(&self, at_least: Impairment) -> BTreeSet<Node> {
        let cut_off = self.links(at_least).filter(|(_, to)| *to == Target::Store);
        let mut cut_off: BTreeSet<Node> = cut_off.map(|(from, _)| from).collect();
        for party in 0..PARTIES {
            if self.crew(party).all(|node| cut_off.contains(&node)) {
                cut_off.retain(|node| node.0 != party);
            }
        }
        cut_off
    }
}

/// For each worker, those that it cannot work with. Work needs a link in both directions.
#[derive(Default)]
struct Conflicts(BTreeMap<Node, BTreeSet<Node>>);

impl Conflicts {
    fn count(&self, node: &Node) -> usize {
        self.0.get(node).map_or(0, BTreeSet::len)
    }

    fn with_any(&self, node: &Node, others: &BTreeSet<Node>) -> bool {
        self.0.get(node).is_some_and(|conflicts| !conflicts.is_disjoint(others))
    }

    fn is_sound(&self, a: &Node, b: &Node) -> bool {
        self.0.get(a).is_none_or(|conflicts| !conflicts.contains(b))
    }

    /// One worker of each party, with no conflict among them, from as early among `candidates` as can be.
    fn first_sound_triple(&self, candidates: &[Node]) -> Option<[Node; PARTIES]> {
        let of = |party: Party| candidates.iter().filter(move |node| node.0 == party);
        // A cut between parties 1 and 2 would otherwise take cubic time to find.
        let seconds: Vec<_> = of(1).filter(|b| of(2).any(|c| self.is_sound(b, c))).collect();
        of(0).find_map(|a| {
            let thirds: Vec<_> = of(2).filter(|c| self.is_sound(a, c)).collect();
            let mut seconds = seconds.iter().filter(|b| self.is_sound(a, b));
            seconds.find_map(|&b| thirds.iter().find(|c| self.is_sound(b, c)).map(|&c| [*a, *b, *c]))
        })
    }
}

#[cfg(test)]
mod tests {
    use trefoil_protocol::schedule::Capacity;

    use super::*;

    /// A worker by its party and its number there.
    type Place = (Party, u64);

    fn id(run: u64) -> WorkerId {
        WorkerId { run, socket: ([10, 0, 0, 1], 1).into() }
    }

    /// Who is left out when these links are impaired. A link to nobody is one to the store.
    fn left_out(
        sizes: [u64; PARTIES],
        impaired: &[(Place, Option<Place>)],
        how: Impairment,
    ) -> Option<Vec<Place>> {
        let (mut links, capacity) =
            (Links::default(), Capacity { cores: 1, memory_bytes: 1, link_mbit: None });
        for (party, run) in (0..PARTIES).flat_map(|party| (0..sizes[party]).map(move |run| (party, run))) {
            let member = Member { id: id(run), capacity, suspected: false, draining: false };
            let own = impaired.iter().filter(|(from, _)| *from == (party, run));
            let to =
                own.map(|(_, to)| to.map_or(Target::Store, |(party, run)| Target::Worker(party, id(run))));
            links.observe(party, &Report::Member(member));
            links.observe(
                party,
                &Report::Links(id(run), to.map(|to| ImpairedLink { to, impairment: how }).collect()),
            );
        }
        links.steer(&mut Fleet::default(), Time::ZERO);
        (!links.is_blocked()).then(|| links.left_out.iter().map(|(party, id)| (*party, id.run)).collect())
    }

    #[test]
    fn one_end_of_a_link_is_left_out_and_never_a_partys_last_worker() {
        for (how, end) in [(Impairment::Slow, 1), (Impairment::Dead, 0)] {
            assert_eq!(left_out([2, 2, 2], &[((1, 0), Some((1, 1)))], how), Some(vec![(1, end)]));
            assert_eq!(left_out([3, 1, 2], &[((1, 0), Some((0, 2)))], how), Some(vec![(0, 2)]));
            assert_eq!(left_out([2, 2, 2], &[((2, 0), None)], how), Some(vec![(2, 0)]));
            assert_eq!(left_out([2, 2, 2], &[((2, 0), None), ((2, 1), None)], how), Some(vec![]));
            // It is the worker that nobody reaches that goes, and not those who say so.
            let unreachable = [((0, 0), Some((1, 0))), ((0, 1), Some((1, 0))), ((2, 1), Some((1, 0)))];
            assert_eq!(left_out([2, 2, 2], &unreachable, how), Some(vec![(1, 0)]));
        }
    }

    #[test]
    fn a_cut_between_parties_blocks_all_work_and_a_slow_way_between_them_none() {
        let cut: Vec<_> = (0..4).map(|pair| ((1, pair / 2), Some((2, pair % 2)))).collect();
        assert_eq!(left_out([2, 2, 2], &cut, Impairment::Dead), None);
        assert_eq!(left_out([2, 2, 2], &cut, Impairment::Slow), Some(vec![]));
        assert_eq!(left_out([2, 2, 2], &cut[1..], Impairment::Dead), Some(vec![(1, 1), (2, 1)]));
    }
}
