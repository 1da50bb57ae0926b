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
    TakeCensus,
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
            (Step::TakeCensus, true),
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
            Step::TakeCensus => world.custody.note_reached(0),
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
                world.custody.note_reached(0);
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

/// The parties rewrite a batch without some patients. One honest party runs the real [`Custody`] for the folder of the
/// new shares, and deletes the old ones. Its disk may spoil the new shares as they are written, and it may come back
/// with an old log. The proposer is corrupt, as above.
mod rewriting {
    use super::*;

    const HOLDS_THE_BATCH: &str = "the party has sound shares of the batch, as the log lists it";

    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    enum Rule {
        /// It signs only for new shares that it has read, and that are still there once the signature is recorded.
        ReadBack,
        /// The old shares go by an entry that all three have stored, and not by its own signature.
        Entry,
        /// As for an upload.
        Doubt,
    }

    #[derive(Clone, Debug, PartialEq, Eq, Hash)]
    struct World {
        has_old: bool,
        /// Whether they are sound, if they are there.
        new: Option<bool>,
        /// The number in the name of their folder.
        made_for: u64,
        /// The number of the entry for which this run has made them, and whether it has read them.
        draft: Option<(u64, bool)>,
        custody: Custody<()>,
        record: Option<u64>,
        signed: BTreeSet<u64>,
        head: u64,
        /// The entry that lists the new shares.
        rewritten_in: Option<u64>,
        /// How far its own log goes, and how far it knows all three to have stored that.
        own_head: u64,
        stored: u64,
        restarts: u8,
    }

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Step {
        Write { is_sound: bool },
        Read,
        Sign,
        Commit { is_rewrite: bool },
        CatchUp,
        Sweep,
        Restart { has_old_disk: bool },
    }

    struct Rewriting {
        left_out: Option<Rule>,
    }

    impl Rewriting {
        fn claim(&self, world: &mut World) {
            if world.new.is_some() && self.left_out != Some(Rule::Doubt) {
                world.custody.note_found((), world.own_head + 1);
            } else {
                world.custody.note_begun(());
            }
        }

        /// A merge that is under way puts this off only for a while, so it may come at any moment.
        fn sweep(&self, world: &mut World) {
            world.custody.note_reached(0);
            let listed_in = world.rewritten_in.filter(|&number| number <= world.own_head);
            let is_over = listed_in.is_some_and(|number| number <= world.stored || number < world.own_head);
            world.has_old &= !(is_over || self.left_out == Some(Rule::Entry) && !world.signed.is_empty());
            if listed_in.is_none() && world.new.is_some() {
                self.claim(world);
                let is_decided = world.made_for <= world.stored;
                world.new.take_if(|_| is_decided || world.custody.is_released((), world.stored));
            }
            let is_gone = world.new.is_none();
            world.custody.forget(world.stored, |()| is_gone);
        }
    }

    impl Model for Rewriting {
        type State = World;
        type Action = Step;

        fn init_states(&self) -> Vec<World> {
            let (new, draft, record, signed, head, rewritten_in, own_head, stored, restarts) =
                Default::default();
            let custody = Custody::recover([].into());
            vec![World {
                has_old: true,
                made_for: 0,
                new,
                draft,
                custody,
                record,
                signed,
                head,
                rewritten_in,
                own_head,
                stored,
                restarts,
            }]
        }

        fn actions(&self, world: &World, steps: &mut Vec<Step>) {
            // After a start it does nothing until it has caught up. From then on it may lag.
            let is_working = world.stored > 0 || world.own_head == world.head;
            let is_due = is_working && world.rewritten_in.is_none_or(|number| number > world.own_head);
            // A folder is named after its entry, and an object that has been read is not written again.
            let may_write = is_due && world.signed.is_empty() && world.draft.is_none();
            let is_checked =
                |is_read| self.left_out == Some(Rule::ReadBack) || is_read && world.new.is_some();
            let may_sign = world
                .draft
                .is_some_and(|(number, is_read)| number == world.own_head + 1 && is_checked(is_read));
            let (may_grow, may_restart) = (world.head < ENTRIES, world.restarts < RESTARTS);
            let possible = [
                (Step::Write { is_sound: true }, may_write),
                (Step::Write { is_sound: false }, may_write),
                (Step::Read, world.draft.is_some() && world.new == Some(true)),
                (Step::Sign, is_due && may_sign),
                (Step::Commit { is_rewrite: true }, may_grow && world.signed.contains(&(world.head + 1))),
                (Step::Commit { is_rewrite: false }, may_grow),
                (Step::CatchUp, true),
                (Step::Sweep, is_working),
                (Step::Restart { has_old_disk: true }, may_restart),
                (Step::Restart { has_old_disk: false }, may_restart),
            ];
            steps.extend(possible.into_iter().filter(|(_, is_possible)| *is_possible).map(|(step, _)| step));
        }

        fn next_state(&self, world: &World, step: Step) -> Option<World> {
            let (mut world, next) = (world.clone(), world.own_head + 1);
            match step {
                Step::Write { is_sound } => {
                    self.claim(&mut world);
                    (world.new, world.made_for, world.draft) = (Some(is_sound), next, Some((next, false)));
                }
                Step::Read => world.draft = world.draft.map(|(number, _)| (number, true)),
                Step::Sign => {
                    world.custody.note_signed((), next);
                    world.record = Some(next);
                    world.signed.insert(next);
                }
                Step::Commit { is_rewrite } => {
                    world.head += 1;
                    world.rewritten_in = world.rewritten_in.or(is_rewrite.then_some(world.head));
                }
                Step::CatchUp => (world.own_head, world.stored) = (world.head, world.head),
                Step::Sweep => self.sweep(&mut world),
                Step::Restart { has_old_disk } => {
                    world.record = world.record.filter(|_| !has_old_disk);
                    world.own_head *= u64::from(!has_old_disk);
                    world.custody =
                        Custody::recover(world.record.map(|number| ((), number)).into_iter().collect());
                    (world.draft, world.stored, world.restarts) = (None, 0, world.restarts + 1);
                }
            }
            Some(world)
        }

        fn properties(&self) -> Vec<Property<Self>> {
            vec![
                Property::always(HOLDS_THE_BATCH, |_, world: &World| match world.rewritten_in {
                    Some(_) => world.new == Some(true),
                    None => world.has_old,
                }),
                Property::always(
                    "the old shares go once all have the entry",
                    |model: &Self, world: &World| {
                        let mut world = World { own_head: world.head, stored: world.head, ..world.clone() };
                        model.sweep(&mut world);
                        world.rewritten_in.is_none() || !world.has_old
                    },
                ),
                Property::sometimes("erases", |_, world: &World| !world.has_old),
            ]
        }
    }

    #[test]
    fn a_batch_that_is_rewritten_is_never_without_sound_shares() {
        Rewriting { left_out: None }.checker().spawn_bfs().join().assert_properties();
    }

    #[test]
    fn each_rule_is_needed() {
        for rule in [Rule::ReadBack, Rule::Entry, Rule::Doubt] {
            let checker = Rewriting { left_out: Some(rule) }.checker().spawn_bfs().join();
            assert!(checker.discovery(HOLDS_THE_BATCH).is_some(), "{rule:?} is not needed");
        }
    }
}
