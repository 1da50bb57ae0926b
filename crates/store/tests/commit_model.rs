//! Checks the rules of the snapshot commit in every interleaving of a small world.
//!
//! The honest parties run the real [`Replica`]. Around it, the model has:
//!
//! - messages that arrive late, in any order or never;
//! - coordinators that crash and come back with their own catalog, an older one or an empty one. A failover is the
//!   same: the fenced coordinator can neither store, sign nor answer, and only its messages in flight are left;
//! - catalogs that are restored under a running coordinator. The fence makes that a crash too;
//! - a second copy of each log, which may outlive the catalog, and a note of the newest receipt, which may outlive both;
//! - perhaps one corrupt party. It keeps every complete entry that it could have seen, and shows any of them to
//!   anybody. As the proposer it has rivals signed, and holds them back. It signs everything, and gives a receipt for everything.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Checker, HasDiscoveries, Model, Property};
use trefoil_store::commit::{Answer, PROPOSER, Question, Replica};

const FOLLOWERS: [usize; 2] = [1, 2];

const NEVER_FORKS: &str = "honest parties never fork";
const KEEPS_WHAT_IS_ACKNOWLEDGED: &str = "an acknowledged entry is on an honest disk";
const CATCHES_UP: &str = "a party that answers has what was acknowledged when it started";
const KEEPS_ITS_WORD: &str = "a party that answers has what its disks say that it has vouched for";

/// A log, as the numbers of the proposals that became its entries.
type Chain = Vec<u8>;

fn parent_of(chain: &[u8]) -> Option<u8> {
    chain.iter().rev().nth(1).copied()
}

fn peers_of(party: usize) -> impl Iterator<Item = usize> {
    (0..3).filter(move |&peer| peer != party)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Party {
    replica: Replica<u8>,
    /// How many entries a restart would find. Without the fence, that can be fewer than the coordinator believes.
    durable: usize,
    /// The newest log that it has given a receipt for, as far as its disks know.
    vouched: Chain,
    /// What had been acknowledged when this run began.
    owed: Chain,
    /// Whether it has lost entries, and has not yet recovered.
    is_depleted: bool,
    /// The question of the round under way, and the honest answers that are on their way back.
    round: Option<(Question, BTreeMap<usize, Answer<u8>>)>,
}

impl Party {
    fn start(party: usize, log: Chain) -> Self {
        let (durable, replica) = (log.len(), Replica::recover(party, log));
        Self { replica, durable, vouched: Chain::new(), owed: Chain::new(), is_depleted: false, round: None }
    }

    fn log(&self) -> &[u8] {
        self.replica.log()
    }

    fn store(&mut self, entry: u8) {
        self.durable += usize::from(self.durable == self.log().len());
        self.replica.stored(entry);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    parties: [Party; 3],
    /// The open proposals, as the logs that they would make, and the honest followers that have signed each.
    proposals: BTreeMap<Chain, BTreeSet<usize>>,
    /// What a corrupt party can show.
    complete: BTreeSet<Chain>,
    proposals_made: u8,
    faults: u8,
    /// For each party, the logs that it has given its word on.
    receipts: [BTreeSet<Chain>; 3],
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Step {
    Propose {
        parent: Chain,
    },
    Sign {
        party: usize,
        chain: Chain,
    },
    Complete,
    /// The question reaches an honest peer. It begins a round if there is none.
    Ask {
        party: usize,
        peer: usize,
    },
    /// The answers arrive, and a corrupt peer says that it has `shown`.
    EndRound {
        party: usize,
        shown: Chain,
    },
    Restart {
        party: usize,
        /// So many entries are left in the catalog or in the second copy.
        keep: usize,
        /// Whether the note of the newest receipt is left too.
        remembers: bool,
    },
    Restore {
        party: usize,
        keep: usize,
    },
}

/// A rule that can be left out, to show that the model notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// Without it, a restored catalog goes unnoticed while its coordinator runs.
    Fence,
    /// Without it, followers take entries on the proposer's word alone.
    Chain,
    Voiding,
    WaitingForRecovery,
    CatchingUp,
    ConfirmedReceipts,
    /// Without it, a party that has lost both copies of its log owes nothing.
    Vouching,
}

struct Commit {
    proposals: u8,
    faults: u8,
    corrupt: Option<usize>,
    left_out: Option<Rule>,
    /// Whether all honest parties may lose their logs at once.
    is_disaster: bool,
}

impl Commit {
    fn is_honest(&self, party: usize) -> bool {
        self.corrupt != Some(party)
    }

    fn honest<'a>(&self, world: &'a World) -> Vec<&'a Party> {
        (0..3).filter(|&party| self.is_honest(party)).map(|party| &world.parties[party]).collect()
    }

    fn apply(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Propose { parent } => {
                world.proposals_made += 1;
                if self.is_honest(PROPOSER) {
                    world.proposals.clear();
                    world.parties[PROPOSER].replica.begin_proposal();
                }
                let signed = FOLLOWERS.into_iter().filter(|&party| !self.is_honest(party)).collect();
                world.proposals.insert([&parent[..], &[world.proposals_made]].concat(), signed);
            }
            Step::Sign { party, chain } => {
                world.parties[party].replica.may_sign(parent_of(&chain)).ok()?;
                let signers = world.proposals.get_mut(&chain)?;
                signers.insert(party);
                if signers.len() == 2 && !self.is_honest(PROPOSER) {
                    world.proposals.remove(&chain);
                    world.complete.insert(chain);
                }
            }
            Step::Complete => {
                let (chain, _) = world.proposals.pop_first().filter(|(_, signers)| signers.len() == 2)?;
                world.parties[PROPOSER].replica.may_complete(parent_of(&chain)).ok()?;
                world.parties[PROPOSER].store(*chain.last()?);
                world.complete.extend(self.corrupt.map(|_| chain));
            }
            Step::Ask { party, peer } => self.ask(world, party, peer),
            Step::EndRound { party, shown } => self.end_round(world, party, &shown)?,
            Step::Restart { party, keep, remembers } => self.restart(world, party, keep, remembers),
            Step::Restore { party, keep } => world.parties[party].durable = keep,
        }
        for (party, receipts) in world.parties.iter_mut().zip(&mut world.receipts) {
            let is_hasty = self.left_out == Some(Rule::ConfirmedReceipts);
            let newest = if is_hasty { party.log().len() } else { party.replica.confirmed() as usize };
            receipts.extend((1..=newest).map(|length| party.log()[..length].to_vec()));
            if newest > party.vouched.len() {
                party.vouched = party.log()[..newest].to_vec();
            }
        }
        Some(())
    }

    fn ask(&self, world: &mut World, party: usize, peer: usize) {
        let asker = &mut world.parties[party];
        let (question, mut answers) =
            asker.round.take().unwrap_or_else(|| (asker.replica.begin_round(), BTreeMap::new()));
        let is_recovering = question.is_recovering && self.left_out != Some(Rule::Voiding);
        let mut answer = world.parties[peer].replica.answer(Question { is_recovering, ..question });
        answer.is_recovering &= self.left_out != Some(Rule::WaitingForRecovery);
        answers.insert(peer, answer);
        world.parties[party].round = Some((question, answers));
    }

    fn end_round(&self, world: &mut World, party: usize, shown: &[u8]) -> Option<()> {
        let own = &mut world.parties[party];
        let (question, mut heard) = own.round.take()?;
        heard.extend(self.corrupt.map(|peer| (peer, Answer::from_log(peer, shown, question))));
        let mut answers = peers_of(party).map(|peer| heard.remove(&peer)).collect::<Option<Vec<_>>>()?;
        if self.left_out == Some(Rule::Chain) && party != PROPOSER {
            answers.truncate(1);
        }
        // The note holds the whole entry, which is of use once the entries before it are back.
        let follows = own.vouched.split_last().is_some_and(|(_, before)| before == own.log());
        if question.is_recovering && follows && self.left_out != Some(Rule::Vouching) {
            answers.push(Answer::from_log(party, &own.vouched, question));
        }
        // A fork raises an alarm, and nothing else happens.
        let Ok(entries) = own.replica.entries_to_store(question, &answers) else { return Some(()) };
        entries.into_iter().for_each(|entry| own.store(entry));
        if own.replica.end_round(&answers) {
            own.is_depleted = false;
        }
        Some(())
    }

    fn restart(&self, world: &mut World, party: usize, keep: usize, remembers: bool) {
        let old = &world.parties[party];
        let mut new = Party::start(party, old.log()[..keep].to_vec());
        new.is_depleted = old.is_depleted || keep < old.log().len();
        new.owed = self.acknowledged(world).max().cloned().unwrap_or_default();
        new.vouched = old.vouched.clone();
        if !remembers {
            new.vouched.truncate(keep);
        }
        if let Some(&newest) = new.vouched.last().filter(|_| self.left_out != Some(Rule::Vouching)) {
            new.replica.owe(new.vouched.len() as u64, newest);
        }
        if self.left_out == Some(Rule::CatchingUp) {
            new.replica.end_round(&[]);
        }
        if party == PROPOSER {
            world.proposals.clear();
        }
        world.parties[party] = new;
        world.faults += 1;
    }

    fn steps_of(&self, world: &World, party: usize, steps: &mut Vec<Step>) {
        let own = &world.parties[party];
        let unsigned =
            world.proposals.iter().filter(|(_, signers)| party != PROPOSER && !signers.contains(&party));
        steps.extend(unsigned.map(|(chain, _)| Step::Sign { party, chain: chain.clone() }));

        // Leaving out the rounds that can change nothing keeps the model small.
        let logs = world.parties.iter().map(Party::log).chain(world.complete.iter().map(Vec::as_slice));
        let is_behind = logs.map(<[u8]>::len).max() > Some(own.log().len());
        for peer in peers_of(party).filter(|&peer| self.is_honest(peer)) {
            let may_ask = match &own.round {
                Some((_, answers)) => !answers.contains_key(&peer),
                None => {
                    is_behind
                        || own.replica.is_recovering()
                        || own.replica.confirmed() < own.log().len() as u64
                }
            };
            steps.extend(may_ask.then_some(Step::Ask { party, peer }));
        }
        let showable = world.complete.iter().cloned().chain([Chain::new()]);
        steps.extend(showable.map(|shown| Step::EndRound { party, shown }));

        if world.faults < self.faults {
            for keep in 0..=own.durable {
                steps.push(Step::Restart { party, keep, remembers: true });
                steps.extend((keep < own.vouched.len()).then_some(Step::Restart {
                    party,
                    keep,
                    remembers: false,
                }));
            }
        }
        // An operator restores a catalog only while all three parties report that they are well.
        let is_well = |other: &Party| !other.replica.is_recovering() && other.log() == own.log();
        if self.left_out == Some(Rule::Fence) && world.parties.iter().all(is_well) {
            steps.extend((0..own.durable).map(|keep| Step::Restore { party, keep }));
        }
    }

    fn acknowledged<'a>(&'a self, world: &'a World) -> impl Iterator<Item = &'a Chain> {
        let has_all =
            |chain: &&Chain| (0..3).all(|it| !self.is_honest(it) || world.receipts[it].contains(*chain));
        world.receipts.iter().flatten().filter(has_all)
    }

    fn never_forks(&self, world: &World) -> bool {
        let honest = self.honest(world);
        let longest = honest.iter().map(|party| party.log()).max_by_key(|log| log.len()).unwrap_or_default();
        honest.iter().all(|party| longest.starts_with(party.log()))
    }

    /// A query runs on the newest snapshot of any party, so it sees all that was acknowledged.
    fn keeps_what_is_acknowledged(&self, world: &World) -> bool {
        let honest = self.honest(world);
        self.acknowledged(world)
            .all(|chain| honest.iter().any(|it| it.log()[..it.durable].starts_with(chain)))
    }

    fn catches_up(&self, world: &World) -> bool {
        self.honest(world)
            .iter()
            .all(|party| party.replica.is_recovering() || party.log().starts_with(&party.owed))
    }

    fn keeps_its_word(&self, world: &World) -> bool {
        self.honest(world).iter().all(|it| it.replica.is_recovering() || it.log().starts_with(&it.vouched))
    }

    /// Whether, with no more faults, one more entry gets to all three parties. A corrupt party can prevent that.
    fn can_commit(&self, world: &World) -> bool {
        if self.corrupt.is_some() {
            return true;
        }
        let mut world = world.clone();
        let exchange = |world: &mut World| {
            for party in (0..3).cycle().take(12) {
                world.parties[party].round = None;
                peers_of(party).for_each(|peer| self.ask(world, party, peer));
                self.end_round(world, party, &[]);
            }
        };
        exchange(&mut world);
        let parent = world.parties[PROPOSER].log().to_vec();
        self.apply(&mut world, Step::Propose { parent });
        let chain = world.proposals.keys().next().expect("just proposed").clone();
        for party in FOLLOWERS {
            self.apply(&mut world, Step::Sign { party, chain: chain.clone() });
        }
        self.apply(&mut world, Step::Complete);
        exchange(&mut world);
        world.parties.iter().all(|party| party.log() == chain)
    }
}

impl Model for Commit {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut parties = [0, 1, 2].map(|party| Party::start(party, Chain::new()));
        parties.iter_mut().for_each(|party| _ = party.replica.end_round(&[]));
        let (proposals, complete, receipts) = Default::default();
        vec![World { parties, proposals, complete, proposals_made: 0, faults: 0, receipts }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.proposals_made < self.proposals {
            let extended = if self.is_honest(PROPOSER) { PROPOSER } else { FOLLOWERS[0] };
            steps.push(Step::Propose { parent: world.parties[extended].log().to_vec() });
        }
        steps.extend(self.is_honest(PROPOSER).then_some(Step::Complete));
        (0..3).filter(|&party| self.is_honest(party)).for_each(|party| self.steps_of(world, party, steps));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        self.apply(&mut world, step).map(|()| world)
    }

    /// Nothing can save an entry that all honest parties lose at once.
    fn within_boundary(&self, world: &World) -> bool {
        self.is_disaster || self.honest(world).iter().any(|party| !party.is_depleted)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let keeps_its_word = Property::always(KEEPS_ITS_WORD, Self::keeps_its_word);
        if self.is_disaster {
            return vec![keeps_its_word];
        }
        vec![
            keeps_its_word,
            Property::always(NEVER_FORKS, Self::never_forks),
            Property::always(KEEPS_WHAT_IS_ACKNOWLEDGED, Self::keeps_what_is_acknowledged),
            Property::always(CATCHES_UP, Self::catches_up),
            Property::always("never wedges", Self::can_commit),
            Property::sometimes("acknowledges", |model: &Self, world| {
                model.acknowledged(world).next().is_some()
            }),
        ]
    }
}

fn check(model: Commit, until: HasDiscoveries) -> impl Checker<Commit> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    model.checker().threads(threads).finish_when(until).spawn_dfs().join()
}

fn assert_safe(proposals: u8, faults: u8, corrupt: Option<usize>) {
    let checker = check(
        Commit { proposals, faults, corrupt, left_out: None, is_disaster: false },
        HasDiscoveries::AnyFailures,
    );
    println!("corrupt party {corrupt:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn the_commit_is_safe_and_never_wedges() {
    assert_safe(2, 2, None);
}

#[test]
fn the_commit_is_safe_whichever_party_is_corrupt() {
    (0..3).for_each(|party| assert_safe(3, 3, Some(party)));
}

/// Both honest parties lose both copies of their logs, and the proposer shows a rival that it has held back, or nothing.
#[test]
fn parties_that_all_lose_their_logs_keep_their_word_only_if_they_note_it() {
    let model =
        |left_out| Commit { proposals: 2, faults: 2, corrupt: Some(PROPOSER), left_out, is_disaster: true };
    check(model(None), HasDiscoveries::AnyFailures).assert_properties();
    assert!(
        check(model(Some(Rule::Vouching)), HasDiscoveries::AnyFailures).discovery(KEEPS_ITS_WORD).is_some()
    );
}

#[test]
fn each_rule_is_needed() {
    for (rule, corrupt, faults, broken) in [
        (Rule::Fence, None, 0, KEEPS_WHAT_IS_ACKNOWLEDGED),
        (Rule::Chain, Some(PROPOSER), 0, NEVER_FORKS),
        (Rule::Chain, Some(PROPOSER), 2, KEEPS_WHAT_IS_ACKNOWLEDGED),
        (Rule::Voiding, None, 1, NEVER_FORKS),
        (Rule::WaitingForRecovery, Some(PROPOSER), 1, NEVER_FORKS),
        (Rule::ConfirmedReceipts, Some(PROPOSER), 3, KEEPS_WHAT_IS_ACKNOWLEDGED),
        (Rule::CatchingUp, None, 1, CATCHES_UP),
    ] {
        let model = Commit { proposals: 2, faults, corrupt, left_out: Some(rule), is_disaster: false };
        let checker = check(model, HasDiscoveries::AnyOf([broken].into()));
        assert!(checker.discovery(broken).is_some(), "without {rule:?}, it still holds that {broken}");
    }
}
