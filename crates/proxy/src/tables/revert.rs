//! Takes back an `INSERT` or a `DELETE`. Whether one fails on the secret rows shows only when its table is read.
//!
//! It also takes back a driver's `DROP TABLE` and `CREATE TABLE`, which are committed before the new columns or rows can be
//! refused.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Part, Table, Tables, leases, quoted};
use crate::error::{BAD_QUERY, Error, UNDEFINED_TABLE};
use crate::views::View;

/// Of one table's steps. The oldest are forgotten. A table's whole text fits twice.
const MAX_BYTES: usize = 2_000_000;

/// The table whose `DROP` ended the last change that any session committed. A script's session ends with its first error.
#[derive(Default)]
pub struct LastDropped(pub(crate) Mutex<Option<View>>);

/// What gives a table the rows that it had before one statement.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Step {
    had_snapshot: bool,
    parts: Earlier,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Earlier {
    Same,
    WithoutLast,
    /// The list in this place was so long.
    Shorter {
        place: usize,
        bytes: usize,
    },
    Others(Vec<Part>),
}

impl Step {
    pub(super) fn parts_mut(&mut self) -> &mut [Part] {
        if let Earlier::Others(parts) = &mut self.parts { parts } else { &mut [] }
    }

    fn bytes(&self) -> usize {
        let Earlier::Others(parts) = &self.parts else { return size_of::<Step>() };
        size_of::<Step>() + parts.iter().map(|part| part.query.len()).sum::<usize>()
    }
}

impl Table {
    /// Notes the way back to the table as it was `before` an `INSERT`.
    pub(super) fn note_insertion(&mut self, before: &Table) {
        let grown =
            before.parts.iter().zip(&self.parts).position(|(old, new)| old.query.len() != new.query.len());
        let shorter = |place: usize| Earlier::Shorter { place, bytes: before.parts[place].query.len() };
        self.note(before, grown.map_or(Earlier::WithoutLast, shorter));
    }

    /// The same for a `DELETE`.
    pub(super) fn note_deletion(&mut self, before: &Table) {
        let is_same = self.parts == before.parts;
        self.note(before, if is_same { Earlier::Same } else { Earlier::Others(before.parts.clone()) });
    }

    fn note(&mut self, before: &Table, parts: Earlier) {
        self.dropped = None;
        // A table of constants is computed before its statement is confirmed.
        if self.snapshot.is_none() {
            return;
        }
        self.steps.push(Step { had_snapshot: before.snapshot.is_some(), parts });
        while self.steps.iter().map(Step::bytes).sum::<usize>() > MAX_BYTES {
            self.steps.remove(0);
        }
    }
}

/// A driver's second try drops the empty table of its first, which stands for an earlier one.
pub(super) fn to_bring_back(dropped: View) -> Option<Box<Table>> {
    dropped.table.map(|mut old| old.dropped.take().unwrap_or_else(|| old.into()))
}

pub(crate) fn way_back(name: &str) -> String {
    format!("REVERT TABLE {} brings back the table that was dropped for these rows", quoted(name))
}

impl Tables<'_> {
    async fn brought_back(&self, name: &str, mut dropped: Box<Table>) -> Result<View, Error> {
        leases::verify_table(&self.network.profile, "the dropped table", &dropped).await?;
        if let Some(number) = dropped.snapshot {
            self.keep(&mut dropped, number, false, false).await?;
        }
        self.view_of(name, *dropped).await
    }

    /// `dropped` is the table that this session has just dropped.
    pub(super) async fn revert(&self, name: &str, dropped: Option<View>) -> Result<(), Error> {
        let (old, mut table) = match self.own(name) {
            Err(missing) if missing.code == UNDEFINED_TABLE => {
                let by_any = self.network.last_dropped.0.lock().clone();
                let dropped = dropped.into_iter().chain(by_any).find(|old| old.name == name);
                let dropped = dropped.and_then(to_bring_back).ok_or(missing)?;
                return self.views.add_table(self.brought_back(name, dropped).await?, false);
            }
            own => own?,
        };
        if let Some(dropped) = table.dropped {
            return self.replace(&old, self.brought_back(name, dropped).await?);
        }
        let none =
            || Error::new(BAD_QUERY, format!("\"{name}\" has no INSERT or DELETE that can be taken back"));
        let Step { had_snapshot, parts } = table.steps.pop().ok_or_else(none)?;
        match parts {
            Earlier::Same => {}
            Earlier::WithoutLast => drop(table.parts.pop()),
            Earlier::Shorter { place, bytes } => {
                table.parts.get_mut(place).ok_or_else(none)?.query.truncate(bytes)
            }
            Earlier::Others(parts) => table.parts = parts,
        }
        let table = if had_snapshot { table } else { table.without_snapshot() };
        self.replace(&old, self.view_of(name, table).await?)
    }
}
