//! What the saved receipts show a log to have lost.
//!
//! A log can go back, as when all three parties are restored. The changes that it has lost must then be made again in
//! their first order, with their first effect, and before any other. Nothing but the receipts knows of them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use trefoil_schema::Schema;
use trefoil_store::SchemaId;
use trefoil_store::upload::{Effect, Failure, Receipt};

use super::Acknowledgment;
use super::receipts::{Logged, Options, Place, Saved};

/// A change that was acknowledged, and that a log lacks.
#[derive(Clone)]
pub(super) struct Missing {
    pub(super) saved: Saved,
    place: Place,
    step: Step,
    /// A later batch that the log has, and whose effect a repeat could undo.
    overtaken_by: Option<String>,
    /// Whether its keys were judged by other rules, beside the very rows that it will now meet.
    had_other_rules: bool,
}

/// What makes up for it.
#[derive(Clone, PartialEq)]
enum Step {
    Send { replaces: Option<String> },
    Withdraw(String),
}

impl Missing {
    /// Such batches give the same rows in any order.
    fn only_adds(&self) -> bool {
        self.step == Step::Send { replaces: None }
            && self.saved.options.as_ref().is_some_and(Options::only_adds)
    }

    /// Whether either may come first. No receipt tells the order of the withdrawals in one merge.
    fn commutes_with(&self, other: &Self) -> bool {
        self.only_adds() && other.only_adds()
            || self.saved.is_withdrawal() && other.saved.is_withdrawal() && self.place == other.place
    }

    /// The receipt for the rows that must come again, unless they are given up.
    pub(super) fn awaited_rows(&self) -> Option<&Receipt> {
        (!self.saved.is_given_up).then(|| self.saved.receipt())
    }

    /// Whether any key that it repeats was repeated when it was acknowledged, too.
    pub(super) fn may_repeat_keys(&self) -> bool {
        self.had_other_rules && matches!(self.step, Step::Send { .. })
    }

    /// The batch that its command names.
    pub(super) fn name(&self) -> &str {
        if let Step::Withdraw(name) = &self.step { name } else { self.saved.name() }
    }

    /// Names it, with the command that makes it again.
    pub(super) fn describe(&self) -> String {
        let quote = |text: &str| shlex::try_quote(text).unwrap_or_default().into_owned();
        let (name, word) = (self.name(), quote(self.name()));
        let Step::Send { replaces } = &self.step else {
            return format!("the withdrawal of {name:?}: trefoil withdraw --batch {word}");
        };
        if let Some(later) = &self.overtaken_by {
            return format!(
                "the batch or list of patients {name:?}: it can no longer come before {later:?}, so run `trefoil batches \
                 --give-up {word}`. If you still need it, then send it anew, and after it your later corrections"
            );
        }
        let command = match &self.saved.options {
            None => match (replaces, &self.saved.effect) {
                (Some(old), _) => format!("with the options that it had, and --replaces {}", quote(old)),
                (None, Some(_)) => "with the options that it had, and no --replaces".into(),
                (None, None) => {
                    "with the options that it had, and in the place of any that it had replaced".into()
                }
            },
            Some(Options { is_list: true, .. }) => {
                format!("trefoil withdraw --name {word} --patients FILE --wait")
            }
            Some(Options { inserts, updates, deletes, .. }) => {
                let mut words = vec![format!("trefoil upload --batch {word}")];
                words.extend(replaces.iter().map(|old| format!("--replaces {}", quote(old))));
                for (option, tables) in [("", inserts), ("--update ", updates), ("--delete ", deletes)] {
                    words.extend(tables.iter().map(|table| format!("{option}{}=FILE", quote(table))));
                }
                words.join(" ")
            }
        };
        format!("the batch or list of patients {name:?}: {command}")
    }
}

/// The saved receipts beside one log.
struct Comparison<'a> {
    /// Of several for one change, the one that counts comes last.
    saved: Vec<&'a Saved>,
    /// Those that count, by name and by whether they withdraw.
    changes: BTreeMap<(&'a str, bool), &'a Saved>,
    logged: &'a Logged,
    id: SchemaId,
    schema: &'a Schema,
}

impl Comparison<'_> {
    fn missing(&self, change: &Saved) -> Option<Missing> {
        let step = if change.is_withdrawal() {
            let is_replaced =
                self.changes.values().any(|it| !it.is_given_up && it.replaces() == Some(change.name()));
            Step::Withdraw(self.taken_out_by(change).filter(|_| !is_replaced)?)
        } else if self.is_upheld(change) {
            Step::Withdraw(self.taken_out_by(change)?)
        } else {
            Step::Send { replaces: self.taken_out_by(change) }
        };
        // Withdrawals, replacements and lists that stand for good have one effect, whenever they come.
        let has_a_turn = step == Step::Send { replaces: None } && !self.stands_for_good(change);
        let later = self.logged.values().find(|it| has_a_turn && self.overtakes(it, change));
        let overtaken_by = later.map(|it| it.name.name.clone());
        let place = self.turn_of(change).place(self.schema);
        Some(Missing {
            step,
            place,
            saved: change.clone(),
            overtaken_by,
            had_other_rules: self.had_other_rules(change),
        })
    }

    /// The releases that saved no options checked no keys, and another schema may have had other keys.
    fn had_other_rules(&self, lost: &Saved) -> bool {
        let place = lost.place(self.schema);
        let mut tries = self.uploads_of(lost.name()).filter(|it| it.place(self.schema) == place);
        let is_void = |it: &&Saved| it.is_given_up && it.place(self.schema) <= place;
        let is_repeat = |it: &Receipt| self.uploads_of(&it.name.name).any(|first| !first.is_in(self.logged));
        tries.any(|it| it.options.is_none() || it.receipt().schema != self.id)
            && !self.saved.iter().any(is_void)
            && self.logged.values().all(|it| !is_later(it, lost.receipt()) || is_repeat(it))
    }

    fn stands_for_good(&self, list: &Saved) -> bool {
        let ends_it = |it: &&Saved| !it.is_given_up && it.place(self.schema) > list.place(self.schema);
        list.stands() && !self.changes.get(&(list.name(), true)).is_some_and(ends_it)
    }

    fn is_upheld(&self, change: &Saved) -> bool {
        self.logged.get(change.name()).is_some_and(|now| now.upholds(change.receipt()))
    }

    fn uploads_of(&self, name: &str) -> impl Iterator<Item = &Saved> {
        self.saved.iter().copied().filter(move |it| it.name() == name && !it.is_withdrawal())
    }

    /// The batch that had `name` when `change` was made, if it is given up.
    fn given_up_before(&self, name: &str, change: &Saved) -> Option<&Saved> {
        let is_back = |it: &Saved| self.is_upheld(it) && self.changes[&(name, false)].is_given_up;
        self.uploads_of(name)
            .filter(|it| it.place(self.schema) < change.place(self.schema))
            .max_by_key(|it| (it.place(self.schema), it.receipt().content == change.receipt().content))
            .filter(|it| it.is_given_up && !is_back(it))
    }

    /// The batch that had `name` when `change` was made, if the log has it as withdrawn.
    fn withdrawn_before(&self, name: &str, change: &Saved) -> Option<&Saved> {
        self.logged.get(name)?.fate.withdrawn?;
        self.uploads_of(name)
            .filter(|it| it.place(self.schema) < change.place(self.schema))
            .max_by_key(|it| it.place(self.schema))
    }

    /// The batch that `change` has yet to withdraw or replace. In the place of one that is given up stands the one that
    /// it had replaced, if any.
    fn taken_out_by(&self, change: &Saved) -> Option<String> {
        let name = if change.is_withdrawal() { change.name() } else { change.replaces()? };
        match self.given_up_before(name, change) {
            Some(void) => self.taken_out_by(void),
            None => {
                self.logged.get(name).is_none_or(|now| now.fate.withdrawn.is_none()).then(|| name.to_owned())
            }
        }
    }

    /// The change at whose place `change` is repeated. A replacement has the turn of the first batch that it succeeds.
    /// The parties see to that, unless all those batches are given up or withdrawn.
    fn turn_of<'a>(&'a self, change: &'a Saved) -> &'a Saved {
        let mut first = change;
        while let Some(name) = first.replaces() {
            let void = self.given_up_before(name, first).or_else(|| self.withdrawn_before(name, first));
            let Some(void) = void else { return change };
            first = void;
        }
        first
    }

    /// Whether the `logged` batch had its turn after the `lost` one, and their order may matter.
    fn overtakes(&self, logged: &Receipt, lost: &Saved) -> bool {
        let (turn, mut own) = (self.turn_of(lost), self.uploads_of(&logged.name.name));
        let came_first = |it: &Saved| self.turn_of(it).place(self.schema) <= turn.place(self.schema);
        let is_harmless = |it: &Saved| {
            if logged.fate.withdrawn.is_none() { it.stands() } else { self.turn_of(it).name() == turn.name() }
        };
        is_later(logged, turn.receipt())
            && !own.any(|it| if it.is_in(self.logged) { is_harmless(it) } else { came_first(it) })
            && !(self.only_adds(logged) && self.only_adds(lost.receipt()))
    }

    /// Without saved options, only the sizes tell, and only under the schema that is at hand.
    fn only_adds(&self, batch: &Receipt) -> bool {
        let mut same = self.uploads_of(&batch.name.name).filter(|it| it.receipt().content == batch.content);
        match same.find_map(|it| it.options.as_ref()) {
            Some(options) => options.only_adds(),
            None => {
                batch.schema == self.id
                    && batch.table_rows.iter().skip(self.schema.tables.len()).all(|&it| it == 0)
            }
        }
    }
}

fn is_later(logged: &Receipt, lost: &Receipt) -> bool {
    logged.time_s > lost.time_s || logged.fate.added.number >= lost.fate.added.number
}

/// What a log lacks of the saved receipts.
#[derive(Default)]
pub(super) struct Losses {
    /// In their order, with those that are given up.
    all: Vec<Missing>,
    /// That of the next acknowledgment.
    era: u32,
    /// The changes that the log has, and whose loss would be noticed.
    upheld: Vec<Saved>,
    /// Each batch's first receipt, since its name was last given up.
    first: Logged,
    pub(super) logged: Logged,
}

impl Losses {
    pub(super) fn new(saved: &[Saved], logged: Logged, (id, schema): (SchemaId, &Schema)) -> Self {
        let era = saved.iter().map(|it| it.era + u32::from(!it.is_in(&logged))).max().unwrap_or(0);
        // A change that was made again is judged by its new receipt, which may have another schema or key.
        let mut saved = Vec::from_iter(saved);
        saved.sort_by_key(|it| {
            (it.is_in(&logged), it.era, it.receipt().time_s, it.is_given_up, it.effect.is_some())
        });
        let changes = BTreeMap::from_iter(saved.iter().map(|&it| ((it.name(), it.is_withdrawal()), it)));
        let comparison = Comparison { saved, changes, logged: &logged, id, schema };
        let mut all = Vec::from_iter(comparison.changes.values().filter_map(|it| comparison.missing(it)));
        all.sort_by_cached_key(|it| {
            // Withdrawals of one merge share a place. A deleted row can come back only once its key is free again.
            let batch = it.saved.is_withdrawal().then(|| it.saved.receipt());
            let rank = batch.map(|batch| (!comparison.only_adds(batch), Reverse(batch.fate.added)));
            (it.place, it.saved.place(schema), rank)
        });
        let upheld = comparison.changes.values().filter(|it| !it.is_given_up && comparison.is_upheld(it));
        let mut first = Logged::new();
        for it in comparison.saved.iter().filter(|it| !it.is_withdrawal()) {
            match it.is_given_up {
                true => _ = first.remove(it.name()),
                false => _ = first.entry(it.name().to_owned()).or_insert_with(|| it.receipt().clone()),
            }
        }
        Self { all, era, upheld: upheld.map(|&it| it.clone()).collect(), first, logged }
    }

    /// Those that are not given up, in their order.
    pub(super) fn missing(&self) -> impl Iterator<Item = &Missing> {
        self.all.iter().filter(|it| !it.saved.is_given_up)
    }

    /// The receipt of the batch with this name, if its rows must come again.
    pub(super) fn awaited(&self, name: &str) -> Option<&Receipt> {
        let lost = self.missing().find(|it| it.name() == name && matches!(it.step, Step::Send { .. }));
        lost.filter(|_| !self.logged.contains_key(name))?.awaited_rows()
    }

    /// The first receipt of the batch with this name, if that must come again, or has done so in another form.
    pub(super) fn first_of(&self, name: &str) -> Option<&Receipt> {
        self.first.get(name).filter(|first| match self.logged.get(name) {
            Some(now) => !now.upholds(first),
            None => self.awaited(name).is_some(),
        })
    }

    /// The missing batch that is to take the place of this one. It can have that one's turn only by replacing it.
    pub(super) fn replacement_of(&self, name: &str) -> Option<&Missing> {
        self.missing().find(|it| matches!(&it.step, Step::Send { replaces: Some(old) } if old == name))
    }

    /// Says what the hospital must do.
    pub(super) fn instructions(&self) -> String {
        format!(
            "If you cannot repeat a change, give it up with `trefoil batches --give-up NAME`. After a restore, repeat \
             these in this order:{}",
            String::from_iter(self.missing().map(|it| format!("\n{}", it.describe())))
        )
    }

    fn refusal(&self, why: &str) -> Failure {
        Failure::Refused(format!("{why}, so nothing was sent. {}", self.instructions()))
    }

    /// Fails unless a change may be made now. Returns the lost one that it repeats, which `is_it` picks out.
    fn admit(&self, is_it: impl Fn(&Missing) -> bool) -> Result<Option<&Missing>, Failure> {
        let own = self.all.iter().find(|it| is_it(it));
        let mut earlier = self.all.iter().take_while(|it| !is_it(it)).filter(|it| !it.saved.is_given_up);
        match earlier.all(|it| own.is_some_and(|own| own.commutes_with(it))) {
            // One that is given up can still take its place, until the others are in.
            true => Ok(own.filter(|_| self.missing().next().is_some())),
            false => Err(self.refusal("the parties have lost changes that must come before this one")),
        }
    }

    pub(super) fn admit_batch(
        &self,
        name: &str,
        options: &Options,
        lists_stand: bool,
    ) -> Result<Option<&Missing>, Failure> {
        if self.logged.contains_key(name) {
            // It adds nothing, or only takes the place of lost shares.
            return Ok(None);
        }
        let lost = self.admit(|it| it.name() == name && matches!(it.step, Step::Send { .. }))?;
        let Some(awaited) = lost.filter(|it| !it.saved.is_given_up) else { return Ok(lost) };
        let step = Step::Send { replaces: options.replaces.clone() };
        let objection = match &awaited.overtaken_by {
            Some(later) => format!("a repeat could undo the later {later:?}"),
            None if awaited.saved.effect.is_some() && awaited.step != step => {
                "must replace just what it had replaced".into()
            }
            None if awaited.saved.stands() && !lists_stand => {
                "would not apply to later batches until the operators finalize their upgrade again".into()
            }
            None => return Ok(lost),
        };
        Err(self.refusal(&format!("{name:?} was lost, and {objection}")))
    }

    /// Whether this repeats a lost list that is not known to have applied to later batches.
    pub(super) fn must_not_stand(&self, name: &str, options: &Options) -> bool {
        let is_it = |it: &&Missing| it.name() == name && matches!(it.step, Step::Send { .. });
        options.is_list && self.missing().find(is_it).is_some_and(|it| !it.saved.stands())
    }

    pub(super) fn admit_withdrawal(&self, name: &str) -> Result<Option<&Missing>, Failure> {
        if self.logged.get(name).is_some_and(|now| now.fate.withdrawn.is_some()) {
            return Ok(None);
        }
        self.admit(|it| matches!(&it.step, Step::Withdraw(lost) if lost == name))
    }

    /// The file for a change that has just been made, perhaps `again`. A batch has options, and an effect if two parties agree on one.
    pub(super) fn file_for(
        &self,
        acknowledgment: Acknowledgment,
        again: Option<&Missing>,
        batch: Option<(Option<Effect>, Options)>,
    ) -> Saved {
        let (era, snapshot) = (self.era, acknowledgment.receipt.fate.latest().number);
        let (effect, options) = batch.map_or((None, None), |(effect, options)| (effect, Some(options)));
        let index = effect.as_ref().map_or(0, |it| it.index).saturating_add(options.is_some().into());
        let place = again.map_or(Place { era, snapshot, index }, |it| it.place);
        Saved { acknowledgment, era, place: Some(place), options, effect, is_given_up: false }
    }

    /// Files, as yet without effects, for those of the `listed` changes whose loss would go unnoticed.
    pub(super) fn files_for(&self, listed: &[Acknowledgment]) -> Vec<Saved> {
        let mut known = BTreeSet::from_iter(self.upheld.iter().map(|it| (it.name(), it.is_withdrawal())));
        known.extend(self.upheld.iter().filter_map(|it| Some((it.replaces()?, true))));
        let files = listed.iter().cloned().map(Saved::from);
        let files = files.filter(|it| !known.contains(&(it.name(), it.is_withdrawal())));
        files.map(|it| Saved { era: self.era_of(it.receipt()), ..it }).collect()
    }

    /// A change that the log has may be from before the log went back. It is no younger than any that follows it.
    fn era_of(&self, change: &Receipt) -> u32 {
        let follows =
            |it: &&Saved| it.is_in(&self.logged) && it.receipt().fate.latest() >= change.fate.latest();
        let eras = self.upheld.iter().filter(follows).map(|it| it.place.map_or(it.era, |place| place.era));
        eras.min().unwrap_or(self.era)
    }
}

#[cfg(test)]
mod tests {
    use trefoil_store::{BatchName, Digest, Fate, Position};

    use super::*;

    fn acknowledgment(name: &str, number: u64, content: u8, table_rows: &[usize]) -> Acknowledgment {
        let (name, content) = (BatchName { hospital: 1, name: name.into() }, Digest([content; 32]));
        let fate = Fate { added: Position { number, digest: content }, withdrawn: None };
        let receipt = Receipt {
            name,
            content,
            schema: Default::default(),
            table_rows: table_rows.into(),
            time_s: 0,
            fate,
        };
        Acknowledgment { receipt, signatures: Vec::new() }
    }

    fn losses(saved: &[Saved], logged: &[&Saved]) -> Losses {
        let schema =
            Schema::parse("CREATE TABLE t (person INT NOT NULL); CREATE INDEX ON t (person);", 1).unwrap();
        Losses::new(
            saved,
            logged.iter().map(|it| (it.name().into(), it.receipt().clone())).collect(),
            (SchemaId::default(), &schema),
        )
    }

    fn file(losses: &Losses, acknowledgment: Acknowledgment, index: u32) -> Saved {
        let again = losses.admit_batch(&acknowledgment.receipt.name.name, &Options::default(), true).unwrap();
        losses.file_for(
            acknowledgment,
            again,
            Some((Some(Effect { index, ..Effect::default() }), Options::default())),
        )
    }

    fn withdrawal(losses: &Losses, of: &Saved, number: u64) -> Saved {
        let mut acknowledgment = of.acknowledgment.clone();
        acknowledgment.receipt.fate.withdrawn = Some(Position { number, digest: Digest([9; 32]) });
        losses.file_for(acknowledgment, None, None)
    }

    fn standing_list(name: &str, number: u64) -> Saved {
        let effect = Some(Effect { stands: true, ..Effect::default() });
        Saved { effect, ..acknowledgment(name, number, 1, &[0, 16]).into() }
    }

    #[test]
    fn the_replacement_of_batches_that_are_given_up_is_repeated_in_their_turn() {
        let batch = |name, number, replaced: Option<&str>| Saved {
            effect: Some(Effect { replaced: replaced.map(Into::into), ..Effect::default() }),
            is_given_up: name != "right",
            ..file(&Losses::default(), acknowledgment(name, number, 1, &[16]), 0)
        };
        let mut saved = vec![
            batch("wrong", 5, None),
            acknowledgment("deletion", 6, 2, &[0, 16]).into(),
            batch("worse", 7, Some("wrong")),
            batch("right", 8, Some("worse")),
        ];
        let admits = |losses: Losses, name| losses.admit_batch(name, &Options::default(), true).is_ok();
        assert_eq!(Vec::from_iter(losses(&saved, &[]).missing().map(Missing::name)), ["right", "deletion"]);
        assert!(admits(losses(&saved, &[]), "wrong"), "it can still take its place");
        let too_early = acknowledgment("deletion", 5, 2, &[0, 16]).into();
        assert!(!admits(losses(&saved, &[&too_early]), "right"));

        let again = file(&losses(&saved, &[]), acknowledgment("right", 9, 1, &[16]), 0);
        saved.push(again.clone());
        assert!(admits(losses(&saved, &[&again]), "deletion"));
        assert!(losses(&saved, &[]).missing().map(Missing::name).eq(["right", "deletion"]));
    }

    #[test]
    fn the_replacement_of_a_batch_that_is_withdrawn_since_does_not_follow_a_later_deletion() {
        let wrong = file(&Losses::default(), acknowledgment("wrong", 5, 1, &[16]), 0);
        let deletion = Saved::from(acknowledgment("deletion", 6, 2, &[0, 16]));
        let effect = Some(Effect { replaced: Some("wrong".into()), ..Effect::default() });
        let right = Saved { effect, ..acknowledgment("right", 7, 3, &[16, 16]).into() };
        let withdrawn = withdrawal(&Losses::default(), &wrong, 8);
        let mut saved = vec![wrong, deletion.clone(), right];
        let admits = |losses: Losses, name| losses.admit_batch(name, &Options::default(), true).is_ok();
        assert!(!admits(losses(&saved, &[&withdrawn, &deletion]), "right"));

        assert!(losses(&saved, &[&withdrawn]).missing().map(Missing::name).eq(["right", "deletion"]));
        let again = file(&losses(&saved, &[&withdrawn]), acknowledgment("right", 9, 3, &[16, 16]), 0);
        saved.push(again.clone());
        assert!(admits(losses(&saved, &[&withdrawn, &again]), "deletion"));
    }

    #[test]
    fn a_standing_list_that_was_withdrawn_is_not_repeated_after_a_later_batch() {
        let (list, night) = (standing_list("out", 5), acknowledgment("night", 5, 2, &[16]).into());
        for is_given_up in [false, true] {
            let saved = [list.clone(), Saved { is_given_up, ..withdrawal(&Losses::default(), &list, 6) }];
            let now = losses(&saved, &[&night]);
            assert_eq!(now.admit_batch("out", &Options::default(), true).is_ok(), is_given_up);
        }
    }

    #[test]
    fn a_lost_batch_is_repeated_after_a_later_list_only_while_that_stands() {
        let list = standing_list("out", 5);
        let saved = [acknowledgment("night", 5, 2, &[16]).into(), list.clone()];
        let admits =
            |logged| losses(&saved, &[logged]).admit_batch("night", &Options::default(), true).is_ok();
        let withdrawn = withdrawal(&Losses::default(), &list, 6);
        assert!(admits(&list));
        assert!(!admits(&withdrawn));
    }

    #[test]
    fn changes_of_one_snapshot_are_named_as_its_entry_had_them() {
        let saved = [("fix", 1), ("night", 0)]
            .map(|(name, at)| file(&Losses::default(), acknowledgment(name, 5, 1, &[16]), at));
        assert!(losses(&saved, &[]).missing().map(Missing::name).eq(["night", "fix"]));

        let bare = [("a-list", &[0, 16][..]), ("night", &[16]), ("fix", &[16])].map(|(name, rows)| {
            serde_json::from_str::<Saved>(&serde_json::to_string(&acknowledgment(name, 5, 1, rows)).unwrap())
                .unwrap()
        });
        assert!(losses(&bare, &[]).missing().map(Missing::name).eq(["fix", "night", "a-list"]));
        let replacing = Options { replaces: Some("old".into()), ..Options::default() };
        assert!(losses(&bare, &[]).admit_batch("fix", &replacing, true).is_ok(), "its options are not known");
    }

    #[test]
    fn withdrawals_of_one_merge_come_in_any_order_and_a_deletion_s_is_named_last() {
        let batches = [acknowledgment("deletion", 2, 1, &[0, 16]), acknowledgment("rows", 3, 2, &[16])];
        let [deletion, rows] = &batches.map(Saved::from);
        for (second, order) in [(5, ["rows", "deletion"]), (6, ["deletion", "rows"])] {
            let saved =
                [(deletion, 5), (rows, second)].map(|(of, at)| withdrawal(&Losses::default(), of, at));
            let now = losses(&saved, &[deletion, rows]);
            assert_eq!(Vec::from_iter(now.missing().map(Missing::name)), order);
            assert_eq!(order.map(|name| now.admit_withdrawal(name).is_ok()), [true, second == 5]);
        }
    }

    #[test]
    fn a_repeat_under_another_schema_ends_the_loss_and_stays_before_later_changes() {
        let mut saved = vec![file(&Losses::default(), acknowledgment("night", 9, 1, &[16]), 0)];
        let again = file(&losses(&saved, &[]), acknowledgment("night", 2, 2, &[16]), 0);
        saved.push(again.clone());
        let now = losses(&saved, &[&again]);
        assert_eq!(now.missing().count(), 0);
        saved.push(file(&now, acknowledgment("later", 3, 3, &[16]), 0));
        assert!(losses(&saved, &[]).missing().map(Missing::name).eq(["night", "later"]));
    }

    #[test]
    fn the_withdrawal_of_a_batch_that_is_given_up_spares_a_new_one_of_its_name() {
        for (content, is_last) in [(1, true), (2, true), (2, false)] {
            let first = file(&Losses::default(), acknowledgment("march", 5, 1, &[16]), 0);
            let mut saved =
                vec![withdrawal(&Losses::default(), &first, 6), Saved { is_given_up: true, ..first }];
            saved.extend(
                (!is_last).then(|| file(&Losses::default(), acknowledgment("night", 7, 3, &[16]), 0)),
            );
            let new = file(&losses(&saved, &[]), acknowledgment("march", 2, content, &[16]), 0);
            saved.push(new.clone());
            assert!(losses(&saved, &[&new]).missing().all(|it| it.name() == "night"));
            saved.push(withdrawal(&losses(&saved, &[&new]), &new, 3));
            assert!(losses(&saved, &[&new]).missing().any(|it| it.step == Step::Withdraw("march".into())));
        }
    }

    #[test]
    fn a_lost_change_is_not_repeated_after_a_later_one_unless_both_only_add() {
        let (adds, corrects) = (&[16][..], &[16, 16][..]);
        for (lost, later) in [(adds, adds), (adds, corrects), (corrects, adds), (corrects, corrects)] {
            let mut saved =
                [acknowledgment("lost", 5, 1, lost), acknowledgment("later", 2, 2, later)].map(Saved::from);
            saved[1].acknowledgment.receipt.time_s = 1;
            let admits = |saved: &[Saved], logged| {
                losses(saved, &[logged]).admit_batch("lost", &Options::default(), true).is_ok()
            };
            for known in [&saved[..1], &saved] {
                assert_eq!(admits(known, &saved[1]), (lost, later) == (adds, adds));
            }
            let first_try = acknowledgment("later", 4, 2, later).into();
            assert!(admits(&[first_try, saved[0].clone()], &saved[1]), "that one is a repeat too");
            assert!(admits(&[Saved { is_given_up: true, ..saved[0].clone() }], &saved[1]));
        }
    }
}
