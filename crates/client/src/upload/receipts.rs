//! The receipts that a hospital has saved, a file for each change.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use trefoil_schema::{Schema, WITHDRAWN_PATIENTS};
use trefoil_store::upload::{Effect, Failure, Receipt};

use super::Acknowledgment;
use crate::files::{Action, Export};
use crate::notes::Notes;

const PREFIX: &str = "receipt-";
/// Ends the name of a file that a listing has saved. Copied to another machine, it so overwrites no command's own.
const LISTED: &str = ".listed.json";

/// What a log says of each of the hospital's batches, by name.
pub(super) type Logged = BTreeMap<String, Receipt>;

/// A change's place among all that the hospital has made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Place {
    pub(super) era: u32,
    pub(super) snapshot: u64,
    /// Withdrawals have 0, and batches count from 1.
    pub(super) index: u32,
}

/// What it takes to send a batch again, apart from its rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Options {
    pub(super) inserts: Vec<String>,
    pub(super) updates: Vec<String>,
    pub(super) deletes: Vec<String>,
    pub(super) is_list: bool,
    /// What the command asks for. A file goes by its [`Effect`].
    #[serde(skip)]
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

    pub(super) fn only_adds(&self) -> bool {
        !self.is_list && self.updates.is_empty() && self.deletes.is_empty()
    }
}

/// One file: an acknowledgment, and what its receipt does not say. A file may have the acknowledgment alone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Saved {
    #[serde(flatten)]
    pub(super) acknowledgment: Acknowledgment,
    /// How often the log had gone back, and so used its numbers again, when this was acknowledged.
    #[serde(default)]
    pub(super) era: u32,
    /// A change that is made again keeps its first.
    pub(super) place: Option<Place>,
    pub(super) options: Option<Options>,
    pub(super) effect: Option<Effect>,
    #[serde(default)]
    pub(super) is_given_up: bool,
}

impl From<Acknowledgment> for Saved {
    fn from(acknowledgment: Acknowledgment) -> Self {
        Self { acknowledgment, era: 0, place: None, options: None, effect: None, is_given_up: false }
    }
}

impl Saved {
    pub(super) fn receipt(&self) -> &Receipt {
        &self.acknowledgment.receipt
    }

    pub(super) fn name(&self) -> &str {
        &self.receipt().name.name
    }

    pub(super) fn is_withdrawal(&self) -> bool {
        self.receipt().fate.withdrawn.is_some()
    }

    pub(super) fn replaces(&self) -> Option<&str> {
        self.effect.as_ref()?.replaced.as_deref()
    }

    pub(super) fn stands(&self) -> bool {
        self.effect.as_ref().is_some_and(|it| it.stands)
    }

    pub(super) fn lacks_effect(&self) -> bool {
        self.effect.is_none() && !self.is_withdrawal() && !self.is_given_up
    }

    /// Without a saved one: an entry had its lists of patients last, and went by name otherwise.
    pub(super) fn place(&self, schema: &Schema) -> Place {
        self.place.unwrap_or_else(|| {
            let Receipt { table_rows, fate, .. } = self.receipt();
            let is_list = table_rows.len() > schema.tables.len() && {
                let from_end = schema.lists().iter().rev().position(|list| list.name == WITHDRAWN_PATIENTS);
                from_end.and_then(|it| table_rows.iter().rev().nth(it)).is_some_and(|&rows| rows > 0)
            };
            let before = self.effect.as_ref().map_or(is_list.into(), |it| it.index);
            let index = if self.is_withdrawal() { 0 } else { before.saturating_add(1) };
            Place { era: self.era, snapshot: fate.latest().number, index }
        })
    }

    /// Whether the log has the very snapshot that acknowledged it.
    pub(super) fn is_in(&self, logged: &Logged) -> bool {
        let latest = self.receipt().fate.latest();
        logged.get(self.name()).is_some_and(|now| [now.fate.added, now.fate.latest()].contains(&latest))
    }

    /// A log that has gone back can give the same rows the same number again.
    fn file_name(&self, notes: &Notes) -> io::Result<String> {
        let latest = self.receipt().fate.latest();
        let stem = format!("{PREFIX}{:08}-{:?}", latest.number, self.receipt().content);
        Ok(match notes.read::<Option<Self>>(&format!("{stem}.json"))? {
            Some(other) if other.receipt().fate.latest() != latest => {
                format!("{stem}-{:?}.json", latest.digest)
            }
            _ => format!("{stem}.json"),
        })
    }

    /// A repeated command leaves the file as it is.
    pub(super) fn save(self, notes: &Notes) -> io::Result<()> {
        notes.change(&self.file_name(notes)?, |file: &mut Option<Self>| _ = file.get_or_insert(self))
    }

    /// It counts until the change's own command saves a file, which knows more.
    pub(super) fn save_as_listed(&self, notes: &Notes) -> io::Result<()> {
        let (latest, content) = (self.receipt().fate.latest(), self.receipt().content);
        let name = format!("{PREFIX}{:08}-{content:?}.{:?}{LISTED}", latest.number, latest.digest);
        notes.change(&name, |file: &mut Option<Self>| _ = file.get_or_insert_with(|| self.clone()))
    }

    pub(super) fn complete(&mut self, effect: Effect, notes: &Notes) -> io::Result<()> {
        self.effect = Some(effect);
        notes.change(&self.file_name(notes)?, |file: &mut Option<Self>| {
            file.get_or_insert_with(|| self.clone()).effect.clone_from(&self.effect)
        })
    }

    pub(super) fn give_up(&self, notes: &Notes) -> io::Result<()> {
        notes.change(&self.file_name(notes)?, |file| *file = Some(Self { is_given_up: true, ..self.clone() }))
    }
}

/// All of one hospital's files. They were checked when they were saved, so a key that is retired since changes nothing.
pub(super) fn read(notes: &Notes, hospital: u32) -> Result<Vec<Saved>, Failure> {
    let files = |names: Vec<String>| -> io::Result<Vec<Saved>> {
        names.iter().filter_map(|name| notes.read::<Option<_>>(name).transpose()).collect()
    };
    let all = || -> io::Result<Vec<Saved>> {
        let (listed, own) = notes.names(PREFIX)?.into_iter().partition(|name| name.ends_with(LISTED));
        let change = |it: &Saved| (it.receipt().name.clone(), it.receipt().fate.latest());
        let mut all = files(own)?;
        let known = BTreeSet::from_iter(all.iter().map(change));
        all.extend(files(listed)?.into_iter().filter(|it| !known.contains(&change(it))));
        Ok(all)
    };
    match all() {
        Ok(all) => Ok(all.into_iter().filter(|it| it.receipt().name.hospital == hospital).collect()),
        Err(error) if error.kind() == io::ErrorKind::NotADirectory => Ok(Vec::new()),
        Err(error) => Err(Failure::Refused(format!(
            "the saved receipts: {error}. Restore that file, or move it away, and run `trefoil batches`. Without it, \
             a loss of its change would go unnoticed"
        ))),
    }
}
