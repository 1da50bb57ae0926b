//! The real rules, under every order of events. Parties 0 and 1 are honest, and party 2 lies.
//!
//! A researcher keeps a snapshot, and then renews the lease or ends it and keeps the snapshot again. Any call may fail at
//! any party. The liar shows any votes that were ever cast, withholds any, and has every retired key. It also makes up an
//! ending and a lease. Honest parties go back to earlier disks and change keys, and the researcher's key lapses.

use stateright::{Checker, Model, Property};
use trefoil_records::{
    Author, AuthorKey, Body, LeaseStatus, Record, RecordId, RecordSet, SnapshotName, State, Vote, Votes,
};

const HONEST: [usize; 2] = [0, 1];
const LIAR: usize = 2;
const FIRST: usize = 0;
const MAX_RECORDS: usize = 3;

fn id(number: usize) -> RecordId {
    RecordId([number as u8; 32])
}

fn by_ada(body: Body) -> Record {
    Record { author: Author::Researcher("ada".into()), nonce: Some([0; 16]), body }
}

fn keep(replaces: &[usize]) -> Record {
    let (snapshot, replaces) = (SnapshotName { number: 1, digest: None, made_s: 0 }, replaces.iter());
    by_ada(Body::Keep { snapshot, until_s: 1, replaces: replaces.copied().map(id).collect() })
}

fn end(lease: usize) -> Record {
    by_ada(Body::EndLeases { snapshot: 1, leases: vec![id(lease)] })
}

/// By record.
type Disk = [Option<Votes>; MAX_RECORDS];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    disks: [Disk; 2],
    is_catching_up: [bool; 2],
    /// By record: every vote that an honest party has cast.
    cast: [Votes; MAX_RECORDS],
    /// The researcher's call that is under way. Those before it may still arrive.
    call: usize,
    is_confirmed: [bool; MAX_RECORDS],
    has_changed_key: [bool; 2],
    has_lapsed: bool,
    rollbacks: u8,
    /// Whether the honest parties have both gone back, before either had caught up.
    is_overwhelmed: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Vote {
        party: usize,
        record: usize,
    },
    Confirm,
    NextCall,
    Show {
        party: usize,
        record: usize,
        votes: Votes,
    },
    Compare(usize),
    /// To any disk that lacks these records, which includes every earlier one.
    RollBack {
        party: usize,
        from: usize,
        keeps_own_vote: bool,
    },
    ChangeKey(usize),
    Lapse,
}

struct Scenario {
    records: Vec<Record>,
    /// The researcher asks for so many, in order. The liar has made up the rest.
    genuine: usize,
    waits_to_catch_up: bool,
    rollbacks: u8,
    /// By honest party.
    changes_key: [bool; 2],
}

impl Scenario {
    fn set(&self, world: &World, party: usize) -> RecordSet {
        let mut set = RecordSet::new(party, 0);
        for (number, record) in self.records.iter().enumerate() {
            world.disks[party][number]
                .into_iter()
                .for_each(|it| set.insert(id(number), (record.clone(), None), it));
        }
        set
    }

    fn vote(world: &mut World, party: usize, record: usize) {
        world.disks[party][record].get_or_insert_default().0[party] = Vote::Present;
        world.cast[record].0[party] = Vote::Present;
    }

    fn cast_owed_votes(&self, world: &mut World, party: usize) {
        for owed in self.set(world, party).owed_votes(|_| false) {
            Self::vote(world, party, owed.0[0].into());
        }
    }

    fn show(&self, world: &mut World, party: usize, record: usize, votes: Votes) {
        let key = match world.has_lapsed {
            // The liar may have a key of the researcher's once it has lapsed.
            true => AuthorKey::Lapsed,
            false if record < self.genuine => AuthorKey::InForce,
            false => AuthorKey::Unproved,
        };
        if let Some(taken) =
            self.set(world, party).judge(id(record), (&self.records[record], None), votes, || key)
        {
            let known = world.disks[party][record].get_or_insert_default();
            *known = known.with(taken);
            self.cast_owed_votes(world, party);
        }
    }

    /// Whether `holds` of a lease's status at each honest party that answers and deletes.
    fn everywhere(&self, world: &World, lease: usize, holds: impl Fn(Option<LeaseStatus>) -> bool) -> bool {
        HONEST.into_iter().filter(|&it| !(self.waits_to_catch_up && world.is_catching_up[it])).all(|party| {
            let leases = State::of(&self.set(world, party)).leases;
            holds(leases.iter().find(|it| it.id == id(lease)).map(|it| it.status))
        })
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Confirm, Step::NextCall, Step::Lapse]);
        for party in HONEST {
            steps.extend([Step::Compare(party), Step::ChangeKey(party)]);
            for record in 0..=world.call {
                steps.push(Step::Vote { party, record });
                steps.extend([false, true].map(|keeps_own_vote| Step::RollBack {
                    party,
                    from: record,
                    keeps_own_vote,
                }));
            }
            for record in (0..=world.call).chain(self.genuine..self.records.len()) {
                let choices = |party: usize| {
                    let forged = world.has_changed_key[party].then_some(Vote::Retired);
                    let cast = Some(world.cast[record].0[party]).filter(|&it| it == Vote::Present);
                    [Some(Vote::Missing), forged, cast].into_iter().flatten()
                };
                for (a, b) in choices(0).flat_map(|a| choices(1).map(move |b| (a, b))) {
                    let show = |own| Step::Show { party, record, votes: Votes([a, b, own]) };
                    steps.extend([Vote::Missing, Vote::Present].map(show));
                }
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Vote { party, record } if !world.has_lapsed => {
                if self.records[record].is_ending() || !world.is_catching_up[party] {
                    Self::vote(&mut world, party, record);
                }
            }
            Step::Confirm if HONEST.iter().all(|&it| world.cast[world.call].0[it] == Vote::Present) => {
                let mut certificate = world.cast[world.call];
                certificate.0[LIAR] = Vote::Present;
                HONEST.into_iter().for_each(|party| self.show(&mut world, party, before.call, certificate));
                world.is_confirmed[world.call] = true;
            }
            Step::NextCall if world.call + 1 < self.genuine => world.call += 1,
            Step::Show { party, record, votes }
                if world.disks[party][record].is_none_or(|it| it.with(votes) != it) =>
            {
                self.show(&mut world, party, record, votes)
            }
            Step::Compare(party) => {
                for (record, votes) in before.disks[1 - party].into_iter().enumerate() {
                    votes.into_iter().for_each(|votes| self.show(&mut world, party, record, votes));
                }
                world.is_catching_up[party] = false;
            }
            Step::RollBack { party, from, keeps_own_vote } if world.rollbacks < self.rollbacks => {
                let own =
                    |it: Votes| Votes([0, 1, 2].map(|at| if at == party { it.0[at] } else { Vote::Missing }));
                world.disks[party][from..].fill(None);
                world.disks[party][from] = before.disks[party][from].filter(|_| keeps_own_vote).map(own);
                (world.rollbacks, world.is_catching_up[party]) = (world.rollbacks + 1, true);
            }
            Step::ChangeKey(party) if self.changes_key[party] && !world.has_changed_key[party] => {
                for votes in world.disks.iter_mut().flatten().flatten().chain(&mut world.cast) {
                    votes.0[party] = votes.0[party].min(Vote::Retired);
                }
                world.has_changed_key[party] = true;
                self.cast_owed_votes(&mut world, party);
            }
            Step::Lapse => world.has_lapsed = true,
            _ => return None,
        }
        world.is_overwhelmed |= world.is_catching_up == [true; 2];
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nothing that the liar makes up is taken", |it: &Self, world: &World| {
                world.disks.iter().all(|disk| disk[it.genuine..].iter().all(Option::is_none))
            }),
            Property::always(
                "a confirmed lease stands until its researcher ends it",
                |it: &Self, world: &World| {
                    let is_due = world.is_confirmed[world.call] && !it.records[world.call].is_ending();
                    !is_due
                        || world.is_overwhelmed
                        || it.everywhere(world, world.call, |status| status == Some(LeaseStatus::Granted))
                },
            ),
            Property::always("an ended lease does not come back", |it: &Self, world: &World| {
                !world.is_confirmed[1]
                    || world.is_overwhelmed
                    || it.everywhere(world, FIRST, |it| it.is_none())
            }),
            Property::always("a renewal that fails ends nothing", |it: &Self, world: &World| {
                let is_due =
                    world.is_confirmed[FIRST] && !it.records[..it.genuine].iter().any(Record::is_ending);
                let is_kept = |party: usize| {
                    let leases = State::of(&it.set(world, party)).leases;
                    world.is_catching_up[party] || leases.iter().any(|it| it.status == LeaseStatus::Granted)
                };
                !is_due || world.is_overwhelmed || HONEST.into_iter().all(is_kept)
            }),
            Property::sometimes("the last call outlasts every fault", |it: &Self, world: &World| {
                (world.rollbacks, world.has_changed_key, world.is_catching_up)
                    == (it.rollbacks, it.changes_key, [false; 2])
                    && world.is_confirmed[it.genuine - 1]
                    && !world.is_overwhelmed
            }),
        ]
    }
}

fn check(records: Vec<Record>, genuine: usize, rollbacks: u8, changes_key: [bool; 2]) {
    let checker = Scenario { records, genuine, waits_to_catch_up: true, rollbacks, changes_key }
        .checker()
        .threads(4)
        .spawn_bfs()
        .join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn a_lease_is_ended_and_granted_again() {
    check(vec![keep(&[]), end(FIRST), keep(&[])], 3, 2, [false; 2]);
}

/// With all faults at once, three records have too many states.
#[test]
fn so_it_is_while_a_party_changes_its_key() {
    check(vec![keep(&[]), end(FIRST), keep(&[])], 3, 1, [true, false]);
}

/// Only a part of the search, depth first, so that it comes to histories with every fault.
#[test]
fn so_it_is_under_all_faults_at_once() {
    let records = vec![keep(&[]), end(FIRST), keep(&[])];
    let scenario =
        Scenario { records, genuine: 3, waits_to_catch_up: true, rollbacks: 2, changes_key: [true; 2] };
    scenario.checker().target_state_count(1_000_000).spawn_dfs().join().assert_properties();
}

#[test]
#[ignore = "has yet to be run to its end, and takes gigabytes"]
fn so_it_is_in_every_order_of_all_faults() {
    check(vec![keep(&[]), end(FIRST), keep(&[])], 3, 2, [true; 2]);
}

#[test]
fn a_lease_is_ended() {
    check(vec![keep(&[]), end(FIRST)], 2, 2, [true; 2]);
}

#[test]
fn a_lease_is_renewed() {
    check(vec![keep(&[]), keep(&[FIRST])], 2, 2, [true; 2]);
}

#[test]
fn the_liar_makes_up_an_ending_and_a_renewal() {
    check(vec![keep(&[]), end(FIRST), keep(&[FIRST])], 1, 2, [true; 2]);
}

#[test]
fn the_model_finds_the_loss_if_a_party_acts_before_it_has_caught_up() {
    let scenario = Scenario {
        records: vec![keep(&[])],
        genuine: 1,
        waits_to_catch_up: false,
        rollbacks: 1,
        changes_key: [false; 2],
    };
    scenario
        .checker()
        .threads(4)
        .spawn_bfs()
        .join()
        .assert_any_discovery("a confirmed lease stands until its researcher ends it");
}
