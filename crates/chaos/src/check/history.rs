//! Which rows each snapshot has, by the hospitals' last lists, and whether all receipts bear that out.

use std::collections::{BTreeMap, BTreeSet};

use super::{Promise, REFUSED, Verdict};
use crate::data::{Content, Kind, Tables};
use crate::record::{Call, Entry, Name, Outcome, Phase, Receipt, Reply};

/// A batch that came to be in a snapshot.
pub struct Batch {
    pub receipt: Receipt,
    tables: Tables,
    pub first_sent_ms: u64,
    content: Content,
}

pub struct History(BTreeMap<Name, Batch>);

impl History {
    /// Returns `None` if some hospital's last list is missing.
    pub fn read(record: &[Entry], verdict: &mut Verdict) -> Option<History> {
        let (mut hospitals, mut lists) = (BTreeSet::new(), BTreeMap::new());
        for entry in record {
            match (&entry.call, &entry.outcome) {
                (Call::Upload(name, _), _) => drop(hospitals.insert(name.hospital)),
                (Call::List(hospital), Outcome::Done(Reply::Receipts(list)))
                    if entry.phase == Phase::After =>
                {
                    lists.insert(*hospital, (entry, list));
                }
                _ => {}
            }
        }
        if hospitals.is_empty() || !hospitals.iter().all(|hospital| lists.contains_key(hospital)) {
            return None;
        }
        let mut history = History(BTreeMap::new());
        for (entry, list) in lists.into_values() {
            for receipt in list {
                match Batch::find(receipt, record) {
                    Some(batch) => drop(history.0.insert(receipt.name.clone(), batch)),
                    None => verdict.breach(Promise::OneSnapshot, entry, format!("nobody sent {receipt:?}")),
                }
            }
        }
        record.iter().for_each(|entry| history.bear_out(entry, record, verdict));
        Some(history)
    }

    /// The batches in the snapshot with this number.
    pub fn in_snapshot(&self, number: u64) -> impl Iterator<Item = &Batch> {
        let is_in = move |it: &Receipt| it.added <= number && it.withdrawn.is_none_or(|gone| number < gone);
        self.0.values().filter(move |batch| is_in(&batch.receipt))
    }

    /// Its rows: each batch's in their turn, once its keys have taken out its hospital's earlier ones.
    pub fn rows_in(&self, number: u64) -> Tables {
        let (mut batches, mut tables) = (Vec::from_iter(self.in_snapshot(number)), Tables::default());
        batches.sort_by_key(|batch| self.turn_of(&batch.receipt));
        for Batch { receipt, tables: own, content, .. } in batches {
            for (table, (rows, own)) in tables.iter_mut().zip(own).enumerate() {
                if content.kind != Kind::Insert {
                    let keys = BTreeSet::from_iter(own.iter().map(|row| row.key(table)));
                    rows.retain(|row| {
                        row.hospital != receipt.name.hospital || !keys.contains(&row.key(table))
                    });
                }
                rows.extend(own.iter().filter(|_| content.kind != Kind::Delete));
            }
        }
        tables
    }

    /// Within a snapshot, batches go by name. One that replaces another takes its turn.
    fn turn_of<'a>(&'a self, receipt: &'a Receipt) -> (u64, &'a Name) {
        let replaced = receipt.name.replaced().and_then(|old| self.0.get(&old));
        replaced.map_or((receipt.added, &receipt.name), |old| self.turn_of(&old.receipt))
    }

    /// The first snapshot after `number` that adds a batch. An entry before it may be empty.
    pub fn next_addition(&self, number: u64) -> Option<u64> {
        self.0.values().map(|batch| batch.receipt.added).filter(|&added| added > number).min()
    }

    pub fn withdrawn_in(&self, name: &Name) -> Option<u64> {
        self.0.get(name)?.receipt.withdrawn
    }

    /// The batches of this snapshot that were withdrawn later.
    pub fn withdrawn_from(&self, number: u64) -> impl Iterator<Item = &Name> {
        self.in_snapshot(number).filter(|it| it.receipt.withdrawn.is_some()).map(|it| &it.receipt.name)
    }

    pub fn is_taken_by_other(&self, name: &Name, content: &Content) -> bool {
        self.0.get(name).is_some_and(|batch| batch.content != *content)
    }

    /// Whatever a hospital was once told must still be so at the end.
    fn bear_out(&self, entry: &Entry, record: &[Entry], verdict: &mut Verdict) {
        let receipts = match (&entry.call, &entry.outcome) {
            (Call::Upload(name, content), Outcome::Done(Reply::Acknowledged(receipt))) => {
                if self.is_taken_by_other(name, content) {
                    verdict.breach(Promise::OneContent, entry, "other rows were acknowledged under its name");
                }
                if name.replaced().is_some_and(|old| self.withdrawn_in(&old) != Some(receipt.added)) {
                    verdict.breach(
                        Promise::OneSnapshot,
                        entry,
                        "the old batch did not go in the same snapshot",
                    );
                }
                std::slice::from_ref(receipt)
            }
            (Call::Withdraw(name), Outcome::Done(_)) if self.withdrawn_in(name).is_none() => {
                return verdict.breach(Promise::Durable, entry, "in the end it is not withdrawn");
            }
            (_, Outcome::Done(Reply::Receipts(receipts))) => receipts,
            _ => return,
        };
        for receipt in receipts {
            let last = self.0.get(&receipt.name).map(|batch| &batch.receipt);
            let was_withdrawn =
                || record.iter().any(|it| it.call.withdrawn().as_ref() == Some(&receipt.name));
            let stands = |last: &Receipt| {
                (last.added, &last.table_rows) == (receipt.added, &receipt.table_rows)
                    && receipt.withdrawn.is_none_or(|gone| last.withdrawn == Some(gone))
                    && (last.withdrawn.is_none() || was_withdrawn())
            };
            if !last.is_some_and(stands) {
                verdict.breach(
                    Promise::Durable,
                    entry,
                    format!("it got {receipt:?}; in the end it is {last:?}"),
                );
            }
        }
    }
}

impl Batch {
    /// Its content is the one that was first acknowledged. If none was, it is the first that was never refused
    /// for good. That is a guess only if two rivals both hung, and such a record fails anyway.
    fn find(receipt: &Receipt, record: &[Entry]) -> Option<Batch> {
        let uploads = record.iter().filter_map(|entry| match &entry.call {
            Call::Upload(name, content) if *name == receipt.name => Some((entry, *content)),
            _ => None,
        });
        let was_refused = |content: Content| {
            let is_refusal =
                |entry: &Entry| matches!(entry.outcome, Outcome::Failed { code: Some(REFUSED), .. });
            uploads.clone().any(|(entry, it)| it == content && is_refusal(entry))
        };
        let (_, content) = uploads.clone().min_by_key(|&(entry, content)| match entry.outcome {
            Outcome::Done(_) => 0,
            _ if !was_refused(content) => 1,
            _ => 2,
        })?;
        let first_sent_ms =
            uploads.filter(|(_, it)| *it == content).map(|(entry, _)| entry.began_ms).min()?;
        let tables = content.tables(receipt.name.hospital);
        Some(Batch { receipt: receipt.clone(), tables, first_sent_ms, content })
    }
}
