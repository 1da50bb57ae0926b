//! Which rows each snapshot has, by the hospitals' last lists, and whether all receipts bear that out.

use std::collections::{BTreeMap, BTreeSet};

use super::turns::Places;
use super::{Promise, REFUSED, Verdict};
use crate::data::{Content, Kind, PATIENTS, Tables};
use crate::record::{Call, Entry, Name, Outcome, Phase, Receipt, Reply};

/// A batch that came to be in a snapshot.
pub struct Batch {
    pub receipt: Receipt,
    tables: Tables,
    pub first_sent_ms: u64,
    /// When it was first acknowledged or, if never, when its last call ended.
    last_sent_ms: u64,
    content: Content,
}

pub struct History {
    batches: BTreeMap<Name, Batch>,
    /// For each number that a refusal has named as a kept snapshot's new one, the first that it had.
    origins: BTreeMap<u64, u64>,
}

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
        let mut history = History { batches: BTreeMap::new(), origins: BTreeMap::new() };
        for entry in record {
            if let (Call::Keep(old) | Call::Pinned(old, _), Some(new)) =
                (&entry.call, entry.outcome.new_number())
            {
                let origin = history.origin_of(*old);
                if *history.origins.entry(new).or_insert(origin) != origin {
                    verdict.breach(
                        Promise::Kept,
                        entry,
                        format!("{new} is the new number of another snapshot"),
                    );
                }
            }
        }
        for (entry, list) in lists.into_values() {
            for receipt in list {
                match Batch::find(receipt, record) {
                    Some(batch) => drop(history.batches.insert(receipt.name.clone(), batch)),
                    None => verdict.breach(Promise::OneSnapshot, entry, format!("nobody sent {receipt:?}")),
                }
            }
        }
        record.iter().for_each(|entry| history.bear_out(entry, record, verdict));
        Some(history)
    }

    pub fn origin_of(&self, number: u64) -> u64 {
        self.origins.get(&number).copied().unwrap_or(number)
    }

    /// The snapshot in which this batch was added, if it is a list of patients.
    pub fn patients_withdrawn_in(&self, name: &Name) -> Option<u64> {
        Some(self.batches.get(name).filter(|it| it.content.kind == Kind::Patients)?.receipt.added)
    }

    /// The batches in the snapshot with this number.
    pub fn in_snapshot(&self, number: u64) -> impl Iterator<Item = &Batch> {
        let number = self.origin_of(number);
        self.batches.values().filter(move |batch| batch.is_in(number))
    }

    /// Its rows: each batch's in their turn, once its keys have taken out its hospital's earlier ones. Lists of
    /// patients stand, so they come after all.
    pub fn rows_in(&self, number: u64, places: &Places) -> Tables {
        let (mut batches, mut tables) = (Vec::from_iter(self.in_snapshot(number)), Tables::default());
        let since = self.origin_of(number) + 1..number;
        batches.extend(
            self.batches
                .values()
                .filter(|it| it.content.kind == Kind::Patients && since.contains(&it.receipt.added)),
        );
        batches.sort_by_key(|batch| (batch.content.kind == Kind::Patients, self.turn_of(batch, places)));
        for Batch { receipt, tables: sent, content, .. } in batches {
            for (table, (rows, own)) in tables.iter_mut().zip(sent).enumerate() {
                if content.kind != Kind::Insert {
                    let table = if content.kind == Kind::Patients { PATIENTS } else { table };
                    let keys = BTreeSet::from_iter(sent[table].iter().map(|row| row.key(table)));
                    rows.retain(|row| {
                        row.hospital != receipt.name.hospital || !keys.contains(&row.key(table))
                    });
                }
                rows.extend(own.iter().filter(|_| matches!(content.kind, Kind::Insert | Kind::Update)));
            }
        }
        tables
    }

    /// The batches that one hospital has added in one snapshot, wherever their order can matter, oldest first.
    pub fn shared_merges(&self) -> impl Iterator<Item = Vec<&Batch>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for batch @ Batch { receipt, content, .. } in self.batches.values() {
            if content.kind != Kind::Patients && receipt.name.replaced().is_none() {
                groups.entry((receipt.added, receipt.name.hospital)).or_default().push(batch);
            }
        }
        groups.into_values().filter(|group| group.len() > 1 && !group.iter().all(|it| self.only_adds(it)))
    }

    /// Whether nothing ever takes rows out in this batch's turn.
    pub fn only_adds(&self, batch: &Batch) -> bool {
        batch.content.kind == Kind::Insert
            && !self.batches.keys().any(|it| it.replaced().as_ref() == Some(&batch.receipt.name))
    }

    /// A batch that replaces another takes its turn.
    fn turn_of(&self, Batch { receipt, .. }: &Batch, places: &Places) -> (u64, Option<usize>) {
        let replaced = receipt.name.replaced().and_then(|old| self.batches.get(&old));
        replaced.map_or((receipt.added, places.get(&receipt.name).copied()), |old| self.turn_of(old, places))
    }

    /// The first snapshot after `number` that adds a batch. An entry before it may be empty.
    pub fn next_addition(&self, number: u64) -> Option<u64> {
        self.batches.values().map(|batch| batch.receipt.added).filter(|&added| added > number).min()
    }

    /// Whether the newest snapshot had this batch when the log ended at this number.
    pub fn has_at(&self, name: &Name, number: u64) -> bool {
        self.batches.get(name).is_some_and(|batch| batch.is_in(number))
    }

    pub fn withdrawn_in(&self, name: &Name) -> Option<u64> {
        self.batches.get(name)?.receipt.withdrawn
    }

    /// The batches of this snapshot that were withdrawn later.
    pub fn withdrawn_from(&self, number: u64) -> impl Iterator<Item = &Name> {
        self.in_snapshot(number).filter(|it| it.receipt.withdrawn.is_some()).map(|it| &it.receipt.name)
    }

    pub fn is_taken_by_other(&self, name: &Name, content: &Content) -> bool {
        self.batches.get(name).is_some_and(|batch| batch.content != *content)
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
            let last = self.batches.get(&receipt.name).map(|batch| &batch.receipt);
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
    pub fn was_sent_before(&self, other: &Batch) -> bool {
        self.last_sent_ms < other.first_sent_ms
    }

    fn is_in(&self, number: u64) -> bool {
        self.receipt.added <= number && self.receipt.withdrawn.is_none_or(|gone| number < gone)
    }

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
        let calls = uploads.filter(|(_, it)| *it == content).map(|(entry, _)| entry);
        let first_sent_ms = calls.clone().map(|it| it.began_ms).min()?;
        let acknowledged = calls.clone().filter(|it| matches!(it.outcome, Outcome::Done(_)));
        let last_sent_ms = acknowledged.map(|it| it.ended_ms).min().or(calls.map(|it| it.ended_ms).max())?;
        let tables = content.tables(receipt.name.hospital);
        Some(Batch { receipt: receipt.clone(), tables, first_sent_ms, last_sent_ms, content })
    }
}
