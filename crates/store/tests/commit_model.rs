//! Checks the rules of the snapshot commit in every interleaving of a small world.
//!
//! The parties run the real [`Replica`]. Around it, the model has messages that arrive late, in any
//! order or never, and coordinators that crash and come back with their own disk, an older one or an
//! empty one. A failover is the same as a crash: the fenced coordinator can neither store, sign nor
//! answer any more, and all that is left of it is its messages in flight.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Checker, HasDiscoveries, Model, Property};
use trefoil_store::commit::{FetchToken, PROPOSER, Replica};
use trefoil_store::{Digest, Position};

const FOLLOWERS: [usize; 2] = [1, 2];

/// A log, as the numbers of the proposals that became its entries.
type Chain = Vec<u8>;

fn head(chain: &[u8]) -> Position {
    let mut digest = Digest::default();
    digest.0[..chain.len()].copy_from_slice(chain);
    Position { number: chain.len() as u64, digest }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Party {
    disk: Chain,
    /// How many entries a restart would find: fewer than `disk` has, after a restore under a running coordinator.
    durable: usize,
    replica: Replica,
    /// What had been acknowledged when this run of the coordinator began.
    owed: Chain,
    /// Answers on their way to this run of the coordinator. Those for an earlier run go nowhere.
    answers: BTreeMap<usize, (FetchToken, Chain)>,
}

impl Party {
    fn start(party: usize, disk: Chain, owed: Chain) -> Self {
        Self {
            replica: Replica::recover(party, head(&disk)),
            durable: disk.len(),
            disk,
            owed,
            answers: BTreeMap::new(),
        }
    }

    fn assume_caught_up(&mut self) {
        (0..3).for_each(|peer| self.replica.compare(peer, 0));
    }

    fn sign(&mut self, chain: &[u8]) -> Option<()> {
        self.replica.sign(head(&chain[..chain.len() - 1])).ok()
    }

    fn store(&mut self, entry: u8) {
        self.durable += usize::from(self.durable == self.disk.len());
        self.disk.push(entry);
        self.replica.stored(head(&self.disk));
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    parties: [Party; 3],
    /// The log as the proposer's open proposal would make it, and who has signed that.
    proposal: Option<(Chain, BTreeSet<usize>)>,
    /// Requests for a signature, which may outlive the proposer that sent them.
    requests: BTreeSet<(usize, Chain)>,
    proposals_made: u8,
    /// The proposals that both followers have signed.
    signed: BTreeSet<Chain>,
    crashes: u8,
    /// For each party, the logs that it has given its word on.
    receipts: [BTreeSet<Chain>; 3],
    /// The parties that have ever come back with less than they had stored.
    forgetful: BTreeSet<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Step {
    Propose,
    Sign { party: usize, chain: Chain },
    Complete,
    Ask { party: usize, peer: usize },
    Absorb { party: usize, peer: usize },
    Restart { party: usize, keep: usize },
    Restore { party: usize, keep: usize },
    Equivocate { party: usize, chain: Chain },
}

/// A rule left out, to show that the model notices.
#[derive(Clone, Copy, PartialEq)]
enum Bug {
    NoFetchToken,
    FollowersTradeEntries,
    NoCatchingUp,
    /// Not a rule left out, but a fault that the rules do not allow for.
    RestoredCatalogs,
    /// Likewise.
    CorruptProposer,
}

struct Commit {
    proposals: u8,
    crashes: u8,
    bug: Option<Bug>,
}

impl Commit {
    fn apply(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Propose => {
                world.proposals_made += 1;
                let chain = [&world.parties[PROPOSER].disk[..], &[world.proposals_made]].concat();
                world.requests.extend(FOLLOWERS.map(|party| (party, chain.clone())));
                world.proposal = Some((chain, BTreeSet::new()));
            }
            Step::Sign { party, chain } => {
                world.requests.remove(&(party, chain.clone()));
                world.parties[party].sign(&chain)?;
                if let Some((_, signers)) = world.proposal.as_mut().filter(|(open, _)| *open == chain) {
                    signers.insert(party);
                    world.signed.extend((signers.len() == 2).then_some(chain));
                }
            }
            Step::Complete => {
                let (chain, _) = world.proposal.take().filter(|(_, signers)| signers.len() == 2)?;
                world.parties[PROPOSER].sign(&chain)?;
                world.parties[PROPOSER].store(*chain.last()?);
            }
            Step::Ask { party, peer } => {
                let answer = (world.parties[party].replica.fetch_token(), world.parties[peer].disk.clone());
                world.parties[party].answers.insert(peer, answer);
            }
            Step::Absorb { party, peer } => self.absorb(&mut world.parties[party], peer)?,
            Step::Restore { party, keep } => world.parties[party].durable = keep,
            Step::Equivocate { party, chain } => {
                let answer = (world.parties[party].replica.fetch_token(), chain);
                world.parties[party].answers.insert(PROPOSER, answer);
            }
            Step::Restart { party, keep } => {
                world.restart(party, keep);
                if self.bug == Some(Bug::NoCatchingUp) {
                    world.parties[party].assume_caught_up();
                }
            }
        }
        for (party, receipts) in world.parties.iter().zip(&mut world.receipts) {
            receipts.extend((1..=party.disk.len()).map(|length| party.disk[..length].to_vec()));
        }
        Some(())
    }

    fn absorb(&self, party: &mut Party, peer: usize) -> Option<()> {
        let (fetch_token, chain) = party.answers.remove(&peer)?;
        let fetch_token =
            if self.bug == Some(Bug::NoFetchToken) { party.replica.fetch_token() } else { fetch_token };
        let source = if self.bug == Some(Bug::FollowersTradeEntries) { PROPOSER } else { peer };
        for (index, &entry) in chain.iter().enumerate() {
            if party.replica.may_store(source, fetch_token, head(&chain[..index])) {
                party.store(entry);
            }
        }
        party.replica.compare(peer, chain.len() as u64);
        Some(())
    }

    /// Whether, with no more faults, one more entry gets to all three parties.
    fn can_commit(&self, world: &World) -> bool {
        let mut world = world.clone();
        let exchange = |world: &mut World| {
            for (party, peer) in [(0, 1), (0, 2), (1, 0), (2, 0), (1, 2), (2, 1)] {
                self.apply(world, Step::Ask { party, peer });
                self.apply(world, Step::Absorb { party, peer });
            }
        };
        exchange(&mut world);
        self.apply(&mut world, Step::Propose);
        let (chain, _) = world.proposal.clone().expect("just proposed");
        for party in FOLLOWERS {
            self.apply(&mut world, Step::Sign { party, chain: chain.clone() });
        }
        self.apply(&mut world, Step::Complete);
        exchange(&mut world);
        world.parties.iter().all(|party| party.disk == chain)
    }
}

impl World {
    fn restart(&mut self, party: usize, keep: usize) {
        let disk = &self.parties[party].disk;
        if keep < disk.len() {
            self.forgetful.insert(party);
        }
        let owed = self.acknowledged().max().cloned().unwrap_or_default();
        self.parties[party] = Party::start(party, disk[..keep].to_vec(), owed);
        self.proposal.take_if(|_| party == PROPOSER);
        self.crashes += 1;
    }

    fn acknowledged(&self) -> impl Iterator<Item = &Chain> {
        self.receipts[0].iter().filter(|chain| self.receipts.iter().all(|given| given.contains(*chain)))
    }

    fn never_forks(&self) -> bool {
        let longest = self.parties.iter().map(|party| &party.disk).max_by_key(|disk| disk.len());
        self.parties.iter().all(|party| longest.is_some_and(|longest| longest.starts_with(&party.disk)))
    }

    /// A query runs on the newest snapshot of any party, so it sees all that was acknowledged. And a
    /// party that signs or answers has all that was acknowledged when it started.
    fn keeps_its_word(&self) -> bool {
        let mut answering = self.parties.iter().filter(|party| party.replica.is_caught_up());
        self.acknowledged().all(|chain| self.parties.iter().any(|party| party.disk.starts_with(chain)))
            && answering.all(|party| party.disk.starts_with(&party.owed))
    }
}

impl Model for Commit {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut parties = [0, 1, 2].map(|party| Party::start(party, Chain::new(), Chain::new()));
        parties.iter_mut().for_each(Party::assume_caught_up);
        vec![World {
            parties,
            proposal: None,
            requests: BTreeSet::new(),
            proposals_made: 0,
            signed: BTreeSet::new(),
            crashes: 0,
            receipts: Default::default(),
            forgetful: BTreeSet::new(),
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.push(Step::Complete);
        let may_propose =
            world.proposals_made < self.proposals && world.parties[PROPOSER].replica.is_caught_up();
        steps.extend(may_propose.then_some(Step::Propose));
        steps.extend(world.requests.iter().cloned().map(|(party, chain)| Step::Sign { party, chain }));
        for party in 0..3 {
            for peer in (0..3).filter(|&peer| peer != party) {
                // Leaving out the questions whose answers change nothing keeps the model small.
                let (asker, asked) = (&world.parties[party], &world.parties[peer]);
                let useful = !asker.replica.is_caught_up() || asked.disk.len() > asker.disk.len();
                steps.extend(useful.then_some(Step::Ask { party, peer }));
                steps.push(Step::Absorb { party, peer });
            }
            // Only while all three report that they are level, so one fault at a time.
            let is_level = |it: &Party| it.replica.is_caught_up() && it.disk == world.parties[0].disk;
            if self.bug == Some(Bug::RestoredCatalogs) && world.parties.iter().all(is_level) {
                steps.extend((0..world.parties[party].durable).map(|keep| Step::Restore { party, keep }));
            }
            if self.bug == Some(Bug::CorruptProposer) && party != PROPOSER {
                steps.extend(world.signed.iter().cloned().map(|chain| Step::Equivocate { party, chain }));
            }
            if world.crashes < self.crashes {
                steps.extend((0..=world.parties[party].disk.len()).map(|keep| Step::Restart { party, keep }));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        self.apply(&mut world, step).map(|()| world)
    }

    /// Nothing can save an entry that all three parties have lost.
    fn within_boundary(&self, world: &World) -> bool {
        world.forgetful.len() < 3
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("never forks", |_, world: &World| world.never_forks()),
            Property::always("keeps its word", |_, world: &World| world.keeps_its_word()),
            Property::always("never wedges", Self::can_commit),
            Property::always("an acknowledged entry is durable", |_, world: &World| {
                world.acknowledged().all(|chain| world.parties.iter().any(|it| it.durable >= chain.len()))
            }),
            Property::always("no follower has a rival of an acknowledged entry", |_, world: &World| {
                let fits = |a: &Chain, b: &Chain| a.starts_with(b) || b.starts_with(a);
                world
                    .acknowledged()
                    .all(|chain| FOLLOWERS.iter().all(|&it| fits(&world.parties[it].disk, chain)))
            }),
            Property::sometimes("acknowledges", |_, world: &World| world.acknowledged().next().is_some()),
        ]
    }
}

fn check(model: Commit) -> impl Checker<Commit> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
}

#[test]
fn the_commit_is_safe_and_never_wedges() {
    let checker = check(Commit { proposals: 2, crashes: 2, bug: None });
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for (bug, broken) in [
        (Bug::NoFetchToken, "never forks"),
        (Bug::FollowersTradeEntries, "never forks"),
        (Bug::NoCatchingUp, "keeps its word"),
    ] {
        let checker = check(Commit { proposals: 2, crashes: 2, bug: Some(bug) });
        checker.assert_any_discovery(broken);
    }
}

#[test]
fn the_rules_do_not_yet_allow_for_restored_catalogs_or_a_corrupt_proposer() {
    for (bug, crashes, broken) in [
        (Bug::RestoredCatalogs, 0, "an acknowledged entry is durable"),
        (Bug::CorruptProposer, 1, "no follower has a rival of an acknowledged entry"),
    ] {
        let model = Commit { proposals: 2, crashes, bug: Some(bug) };
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([broken].into())).spawn_bfs().join();
        println!("{broken}: {:?}", checker.assert_any_discovery(broken).into_actions());
    }
}
