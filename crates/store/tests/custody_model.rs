//! Checks the rules of deletion in every interleaving of a small world.
//!
//! One honest party runs the real [`Custody`], for the raw shares of one batch. Around it, the model has:
//!
//! - a hospital that sends the batch, gives up and comes back, and timers that may run out at any moment;
//! - a collector that judges the folder in one step and deletes it in another;
//! - restarts, with the record of signatures as it was or lost from both its places;
//! - a corrupt proposer, which has entries signed with and without the batch, and commits any of them at any time.
//!
//! `commit_model.rs` shows that honest parties agree on the log, so there is one log here.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};
use trefoil_store::custody::Custody;

const HOLDS_WHAT_IS_LISTED: &str = "the party holds the shares that its log lists";
const KEEPS_WHAT_IS_ACKNOWLEDGED: &str = "the party holds the shares that it has given a receipt for";

const ENTRIES: u64 = 3;
const RESTARTS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// Uploads, signatures and receipts wait for a deletion that has been decided.
    Lock,
    /// A signature protects what it covers until its number is taken.
    Signatures,
    /// What a run finds on the disk may have been signed for, whatever the record says.
    Doubt,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    has_shares: bool,
    is_in_intake: bool,
    /// The collector has made up its mind.
    is_deleting: bool,
    custody: Custody<()>,
    /// The number of the last recorded signature for the batch.
    record: Option<u64>,
    /// The numbers of the entries with the batch that the proposer can complete.
    signed: BTreeSet<u64>,
    head: u64,
    /// How far the party knows all three to have stored the log.
    stored: u64,
    is_listed: bool,
    is_acknowledged: bool,
    restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Upload,
    Abandon,
    Sign,
    Commit { has_batch: bool },
    HearFromPeers,
    GiveReceipt,
    Judge,
    Delete,
    Restart { keeps_record: bool },
}

struct Deletion {
    left_out: &'static [Rule],
}

impl Deletion {
    fn has(&self, rule: Rule) -> bool {
        !self.left_out.contains(&rule)
    }

    fn claim(&self, world: &mut World) {
        if world.has_shares && self.has(Rule::Doubt) {
            world.custody.note_found((), world.head + 1);
        } else {
            world.custody.note_begun(());
        }
    }

    fn judge(&self, world: &mut World) {
        if world.has_shares && !world.is_listed {
            self.claim(world);
            let is_released = !self.has(Rule::Signatures) || world.custody.is_released((), world.stored);
            world.is_deleting = is_released && !world.is_in_intake;
        }
        let is_gone = !world.has_shares && !world.is_in_intake;
        world.custody.forget(world.stored, |()| is_gone);
    }

    fn restart(world: &mut World, keeps_record: bool) {
        world.record = world.record.filter(|_| keeps_record);
        world.custody = Custody::recover(world.record.map(|number| ((), number)).into_iter().collect());
        (world.is_in_intake, world.is_deleting, world.stored) = (false, false, 0);
        world.restarts += 1;
    }
}

impl Model for Deletion {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            has_shares: false,
            is_in_intake: false,
            is_deleting: false,
            custody: Custody::recover([].into()),
            record: None,
            signed: BTreeSet::new(),
            head: 0,
            stored: 0,
            is_listed: false,
            is_acknowledged: false,
            restarts: 0,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let is_unlocked = !world.is_deleting || !self.has(Rule::Lock);
        let (may_grow, may_restart) = (world.head < ENTRIES, world.restarts < RESTARTS);
        let possible = [
            (Step::Upload, is_unlocked && !world.is_listed),
            (Step::Abandon, world.is_in_intake),
            (Step::Sign, is_unlocked && world.is_in_intake && world.has_shares && !world.is_listed),
            (Step::Commit { has_batch: true }, may_grow && world.signed.contains(&(world.head + 1))),
            (Step::Commit { has_batch: false }, may_grow),
            (Step::HearFromPeers, true),
            (Step::GiveReceipt, is_unlocked && world.is_listed && world.has_shares),
            (Step::Judge, !world.is_deleting),
            (Step::Delete, world.is_deleting),
            (Step::Restart { keeps_record: true }, may_restart),
            (Step::Restart { keeps_record: false }, may_restart),
        ];
        steps.extend(possible.into_iter().filter(|(_, is_possible)| *is_possible).map(|(step, _)| step));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let (mut world, next) = (world.clone(), world.head + 1);
        match step {
            Step::Upload => {
                self.claim(&mut world);
                (world.is_in_intake, world.has_shares) = (true, true);
            }
            Step::Abandon => world.is_in_intake = false,
            Step::Sign => {
                world.custody.note_signed((), next);
                world.record = Some(next);
                world.signed.insert(next);
            }
            Step::Commit { has_batch } => {
                (world.head, world.is_listed) = (next, world.is_listed || has_batch)
            }
            Step::HearFromPeers => world.stored = world.head,
            Step::GiveReceipt => world.is_acknowledged = true,
            Step::Judge => self.judge(&mut world),
            Step::Delete => (world.has_shares, world.is_deleting) = (false, false),
            Step::Restart { keeps_record } => Self::restart(&mut world, keeps_record),
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(HOLDS_WHAT_IS_LISTED, |_, world: &World| !world.is_listed || world.has_shares),
            Property::always(KEEPS_WHAT_IS_ACKNOWLEDGED, |_, world: &World| {
                !world.is_acknowledged || world.has_shares
            }),
            Property::always("one more entry frees what nobody wants", |model: &Self, world: &World| {
                let mut world = World { is_in_intake: false, ..world.clone() };
                model.judge(&mut world);
                (world.head, world.stored) = (world.head + 1, world.head + 1);
                model.judge(&mut world);
                world.is_listed || !world.has_shares || world.is_deleting
            }),
            Property::sometimes("acknowledges", |_, world: &World| world.is_acknowledged),
            Property::sometimes("deletes what was signed", |_, world: &World| {
                !world.signed.is_empty() && !world.has_shares
            }),
        ]
    }
}

#[test]
fn nothing_is_deleted_that_an_entry_can_come_to_list() {
    Deletion { left_out: &[] }.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for (left_out, broken) in [
        // A sweep deletes a batch that was acknowledged while it ran.
        (&[Rule::Lock][..], KEEPS_WHAT_IS_ACKNOWLEDGED),
        // An entry that was held back is committed after its shares are gone.
        (&[Rule::Signatures], HOLDS_WHAT_IS_LISTED),
        (&[Rule::Doubt], HOLDS_WHAT_IS_LISTED),
        // As it was when absence from the log counted as evidence.
        (&[Rule::Lock, Rule::Signatures, Rule::Doubt], KEEPS_WHAT_IS_ACKNOWLEDGED),
    ] {
        let checker = Deletion { left_out }.checker().finish_when(HasDiscoveries::AnyOf([broken].into()));
        let found = checker.spawn_bfs().join().discovery(broken);
        assert!(found.is_some(), "without {left_out:?}, it still holds that {broken}");
    }
}
