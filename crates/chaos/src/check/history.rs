//! Which rows each snapshot has, by the hospitals' last lists, and whether all receipts bear that out.

use std::collections::{BTreeMap, BTreeSet};

use super::{Promise, REFUSED, Verdict};
use crate::data::{CORRECTIONS, Content, Correction, PATIENTS, Tables};
use crate::record::{Call, Entry, Name, Outcome, Phase, Receipt, Reply};

/// A batch that came to be in a snapshot.
pub struct Batch {
    pub receipt: Receipt,
    pub first_sent_ms: u64,
    pub kind: Kind,
    tables: Tables,
    content: Content,
}

/// In the order in which the batches of one snapshot take effect.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Rows,
    Correction,
    WithdrawnPatients,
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
        self.0.values().filter(move |batch| batch.receipt.is_in(number))
    }

    /// The lists of withdrawn patients, oldest first.
    pub fn patient_lists(&self) -> Vec<&Batch> {
        let mut lists: Vec<_> =
            self.0.values().filter(|batch| batch.kind == Kind::WithdrawnPatients).collect();
        lists.sort_by_key(|list| list.receipt.added);
        lists
    }

    /// The rows of the snapshot with this number, without the patients who withdrew up to snapshot `forgetting`.
    pub fn rows(&self, number: u64, forgetting: u64) -> Tables {
        let mut batches: Vec<_> =
            self.in_snapshot(number).filter(|it| it.kind != Kind::WithdrawnPatients).collect();
        batches.extend(self.patient_lists().into_iter().filter(|list| list.receipt.added <= forgetting));
        batches.sort_by_key(|batch| (batch.receipt.added, batch.kind));
        let mut tables = Tables::default();
        batches.into_iter().for_each(|batch| batch.apply_to(&mut tables));
        tables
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
        if let Call::Replace(new, _, old) = &entry.call {
            let (came, went) = (self.0.get(new).map(|batch| batch.receipt.added), self.withdrawn_in(old));
            if came != went {
                verdict.breach(
                    Promise::Replaced,
                    entry,
                    format!("one came in {came:?}, the other went in {went:?}"),
                );
            }
        }
        let receipts = match (&entry.call, &entry.outcome) {
            (call, Outcome::Done(Reply::Acknowledged(receipt))) => {
                if matches!(call, Call::Forget(.., true)) && receipt.withdrawn.is_none() {
                    verdict.breach(Promise::Forgotten, entry, "it did not wait for the erasure");
                }
                if call.batch().is_some_and(|(name, content)| self.is_taken_by_other(name, content)) {
                    verdict.breach(Promise::OneContent, entry, "other rows were acknowledged under its name");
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
            let removes = |it: &Entry| matches!(&it.call, Call::Withdraw(old) | Call::Replace(.., old) | Call::Forget(old, ..) if *old == receipt.name);
            let was_withdrawn = || record.iter().any(removes);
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
    fn apply_to(&self, tables: &mut Tables) {
        let hospital = self.receipt.name.hospital;
        let withdrawn: BTreeSet<i64> = self.tables[PATIENTS].iter().map(|row| row.patient).collect();
        for ((table, own), correction) in tables.iter_mut().zip(&self.tables).zip(CORRECTIONS) {
            match (self.kind, correction) {
                (Kind::Rows, _) | (Kind::Correction, Correction::Insert) => table.extend(own),
                (Kind::Correction, _) => {
                    let keys: BTreeSet<u64> = own.iter().map(|row| row.amount).collect();
                    table.retain(|row| row.hospital != hospital || !keys.contains(&row.amount));
                    table.extend(own.iter().filter(|_| correction == Correction::Update));
                }
                (Kind::WithdrawnPatients, _) => {
                    table.retain(|row| row.hospital != hospital || !withdrawn.contains(&row.patient))
                }
            }
        }
    }

    /// Its content is the one that was first acknowledged. If none was, it is the first that was never refused
    /// for good. That is a guess only if two rivals both hung, and such a record fails anyway.
    fn find(receipt: &Receipt, record: &[Entry]) -> Option<Batch> {
        let uploads = record.iter().filter_map(|entry| match entry.call.batch() {
            Some((name, content)) if *name == receipt.name => Some((entry, *content)),
            _ => None,
        });
        let was_refused = |content: Content| {
            let is_refusal =
                |entry: &Entry| matches!(entry.outcome, Outcome::Failed { code: Some(REFUSED), .. });
            uploads.clone().any(|(entry, it)| it == content && is_refusal(entry))
        };
        let (first, content) = uploads.clone().min_by_key(|&(entry, content)| match entry.outcome {
            Outcome::Done(_) => 0,
            _ if !was_refused(content) => 1,
            _ => 2,
        })?;
        let kind = match first.call {
            Call::Correct(..) => Kind::Correction,
            Call::Forget(..) => Kind::WithdrawnPatients,
            _ => Kind::Rows,
        };
        let first_sent_ms =
            uploads.filter(|(_, it)| *it == content).map(|(entry, _)| entry.began_ms).min()?;
        let tables = content.tables(receipt.name.hospital);
        Some(Batch { receipt: receipt.clone(), tables, first_sent_ms, kind, content })
    }
}
