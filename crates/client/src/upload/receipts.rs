//! The receipts that a hospital has saved, and what they show a log to have lost.
//!
//! A log can go back, as when all three parties are restored. The changes that it has lost must then be made again in
//! their first order, and before any other. Nothing but these receipts knows of them.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use trefoil_schema::{Schema, WITHDRAWN_PATIENTS};
use trefoil_store::upload::{Failure, Receipt};

use super::Acknowledgment;
use crate::files::{Action, Export};
use crate::notes::Notes;

const PREFIX: &str = "receipt-";

/// What a log says of each of the hospital's batches, by name.
pub(super) type Logged = BTreeMap<String, Receipt>;

/// A change's place among all that the hospital has made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Place {
    era: u32,
    snapshot: u64,
    /// Withdrawals have 0, and batches count from 1.
    index: u32,
}

/// What it takes to send a batch again, apart from its rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Options {
    inserts: Vec<String>,
    updates: Vec<String>,
    deletes: Vec<String>,
    is_list: bool,
    pub(super) replaces: Option<String>,
}

impl Options {
    pub(super) fn of(export: &Export) -> Self {
        let mut options = Self { replaces: export.replaces.clone(), ..Self::default() };
        for action in export.actions() {
            match action {
                Action::Insert(table) => options.inserts.push(table.clone()),
                Action::Update(table) => options.updates.push(table.clone()),
                Action::Delete(table) => options.deletes.push(table.clone()),
                Action::Withdraw => options.is_list = true,
            }
        }
        options
    }
}

/// One file: an acknowledgment, and what its receipt does not say. A file may have the acknowledgment alone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Saved {
    #[serde(flatten)]
    pub(super) acknowledgment: Acknowledgment,
    /// How often the log had gone back, and so used its numbers again, when this was acknowledged.
    #[serde(default)]
    era: u32,
    /// A change that is made again keeps its first.
    place: Option<Place>,
    options: Option<Options>,
    #[serde(default)]
    is_given_up: bool,
}

impl From<Acknowledgment> for Saved {
    fn from(acknowledgment: Acknowledgment) -> Self {
        Self { acknowledgment, era: 0, place: None, options: None, is_given_up: false }
    }
}

impl Saved {
    pub(super) fn receipt(&self) -> &Receipt {
        &self.acknowledgment.receipt
    }

    pub(super) fn name(&self) -> &str {
        &self.receipt().name.name
    }

    fn is_withdrawal(&self) -> bool {
        self.receipt().fate.withdrawn.is_some()
    }

    fn replaces(&self) -> Option<&str> {
        self.options.as_ref()?.replaces.as_deref()
    }

    /// Without a saved one: an entry had its lists of patients last, and went by name otherwise.
    fn place(&self, schema: &Schema) -> Place {
        self.place.unwrap_or_else(|| {
            let Receipt { table_rows, fate, .. } = self.receipt();
            let is_list = table_rows.len() > schema.tables.len() && {
                let from_end = schema.lists().iter().rev().position(|list| list.name == WITHDRAWN_PATIENTS);
                from_end.and_then(|it| table_rows.iter().rev().nth(it)).is_some_and(|&rows| rows > 0)
            };
            let index = if self.is_withdrawal() { 0 } else { 1 + u32::from(is_list) };
            Place { era: self.era, snapshot: fate.latest().number, index }
        })
    }

    /// Whether the log has the very snapshot that acknowledged it.
    fn is_in(&self, logged: &Logged) -> bool {
        let latest = self.receipt().fate.latest();
        logged.get(self.name()).is_some_and(|now| [now.fate.added, now.fate.latest()].contains(&latest))
    }

    fn file_name(&self) -> String {
        format!("{PREFIX}{:08}-{:?}.json", self.receipt().fate.latest().number, self.receipt().content)
    }

    /// A repeated command leaves the file as it is.
    pub(super) fn save(self, notes: &Notes) -> io::Result<()> {
        notes.change(&self.file_name(), |file: &mut Option<Self>| _ = file.get_or_insert(self))
    }

    pub(super) fn give_up(&self, notes: &Notes) -> io::Result<()> {
        notes.change(&self.file_name(), |file| *file = Some(Self { is_given_up: true, ..self.clone() }))
    }
}

/// All of one hospital's files. They were checked when they were saved, so a key that is retired since changes nothing.
pub(super) fn read(notes: &Notes, hospital: u32) -> Result<Vec<Saved>, Failure> {
    let all = || -> io::Result<Vec<Saved>> {
        notes.names(PREFIX)?.iter().filter_map(|name| notes.read::<Option<_>>(name).transpose()).collect()
    };
    match all() {
        Ok(all) => Ok(all.into_iter().filter(|it| it.receipt().name.hospital == hospital).collect()),
        Err(error) if error.kind() == io::ErrorKind::NotADirectory => Ok(Vec::new()),
        Err(error) => Err(Failure::Refused(format!("the saved receipts: {error}"))),
    }
}

/// A change that was acknowledged, and that a log lacks.
#[derive(Clone)]
pub(super) struct Missing {
    pub(super) saved: Saved,
    place: Place,
    step: Step,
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
        let is_plain = |it: &Options| !it.is_list && it.updates.is_empty() && it.deletes.is_empty();
        self.step == Step::Send { replaces: None } && self.saved.options.as_ref().is_some_and(is_plain)
    }

    /// The receipt for the rows that must come again, unless they are given up.
    pub(super) fn awaited_rows(&self) -> Option<&Receipt> {
        (!self.saved.is_given_up).then(|| self.saved.receipt())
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
        let command = match &self.saved.options {
            None => "with the options that it had, and in the place of any that it had replaced".into(),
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

/// What a log lacks of the saved receipts.
#[derive(Default)]
pub(super) struct Losses {
    /// In their order, with those that are given up.
    all: Vec<Missing>,
    /// That of the next acknowledgment.
    era: u32,
    pub(super) logged: Logged,
}

impl Losses {
    pub(super) fn new(saved: &[Saved], logged: Logged, schema: &Schema) -> Self {
        let era = saved.iter().map(|it| it.era + u32::from(!it.is_in(&logged))).max().unwrap_or(0);
        // A change that was made again is judged by its new receipt, which may have another schema or key.
        let mut saved = Vec::from_iter(saved);
        saved.sort_by_key(|it| (it.is_in(&logged), it.era, it.receipt().time_s, it.is_given_up));
        let changes = BTreeMap::from_iter(saved.into_iter().map(|it| ((it.name(), it.is_withdrawal()), it)));
        let is_void = |name: &str| {
            !logged.contains_key(name) && changes.get(&(name, false)).is_some_and(|it| it.is_given_up)
        };
        // In the place of a batch that is given up stands the one that it had replaced, if any.
        let standing_for = |name: Option<&str>| {
            let chain = std::iter::successors(name, |name| changes.get(&(*name, false))?.replaces());
            let name = chain.take(changes.len() + 1).find(|name| !is_void(name))?;
            logged.get(name).is_none_or(|now| now.fate.withdrawn.is_none()).then(|| name.to_owned())
        };
        let step_for = |change: &Saved| {
            if change.is_withdrawal() {
                let is_replaced =
                    changes.values().any(|it| !it.is_given_up && it.replaces() == Some(change.name()));
                standing_for(Some(change.name())).filter(|_| !is_replaced).map(Step::Withdraw)
            } else if logged.get(change.name()).is_some_and(|now| now.upholds(change.receipt())) {
                standing_for(change.replaces()).map(Step::Withdraw)
            } else {
                Some(Step::Send { replaces: standing_for(change.replaces()) })
            }
        };
        let missing =
            |&it: &&Saved| Some(Missing { step: step_for(it)?, place: it.place(schema), saved: it.clone() });
        let mut all = Vec::from_iter(changes.values().filter_map(missing));
        all.sort_by_key(|it| it.place);
        Self { all, era, logged }
    }

    /// Those that are not given up, in their order.
    pub(super) fn missing(&self) -> impl Iterator<Item = &Missing> {
        self.all.iter().filter(|it| !it.saved.is_given_up)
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
        match earlier.all(|it| it.only_adds() && own.is_some_and(Missing::only_adds)) {
            // One that is given up can still take its place, until the others are in.
            true => Ok(own.filter(|_| self.missing().next().is_some())),
            false => Err(self.refusal("the parties have lost changes that must come before this one")),
        }
    }

    pub(super) fn admit_batch(&self, name: &str, options: &Options) -> Result<Option<&Missing>, Failure> {
        if self.logged.contains_key(name) {
            // It adds nothing, or only takes the place of lost shares.
            return Ok(None);
        }
        let lost = self.admit(|it| it.name() == name && matches!(it.step, Step::Send { .. }))?;
        let step = Step::Send { replaces: options.replaces.clone() };
        if lost.is_some_and(|it| !it.saved.is_given_up && it.saved.options.is_some() && it.step != step) {
            return Err(
                self.refusal(&format!("{name:?} was lost, and must replace just what it had replaced"))
            );
        }
        Ok(lost)
    }

    pub(super) fn admit_withdrawal(&self, name: &str) -> Result<Option<&Missing>, Failure> {
        if self.logged.get(name).is_some_and(|now| now.fate.withdrawn.is_some()) {
            return Ok(None);
        }
        self.admit(|it| matches!(&it.step, Step::Withdraw(lost) if lost == name))
    }

    /// The file for a change that has just been made, perhaps `again`. A batch has an index in its entry, and options.
    pub(super) fn file_for(
        &self,
        acknowledgment: Acknowledgment,
        again: Option<&Missing>,
        batch: Option<(u32, Options)>,
    ) -> Saved {
        let (era, snapshot) = (self.era, acknowledgment.receipt.fate.latest().number);
        let (index, options) = batch.map_or((0, None), |(index, it)| (index.saturating_add(1), Some(it)));
        let place = again.map_or(Place { era, snapshot, index }, |it| it.place);
        Saved { acknowledgment, era, place: Some(place), options, is_given_up: false }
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
            &schema,
        )
    }

    fn file(losses: &Losses, acknowledgment: Acknowledgment, index: u32) -> Saved {
        let again = losses.admit_batch(&acknowledgment.receipt.name.name, &Options::default()).unwrap();
        losses.file_for(acknowledgment, again, Some((index, Options::default())))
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
        assert!(losses(&bare, &[]).admit_batch("fix", &replacing).is_ok(), "its options are not known");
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
}
