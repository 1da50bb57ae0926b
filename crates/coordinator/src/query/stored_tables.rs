//! Researchers' tables that this party has stored in shares. docs/stored-tables.md has the argument.
//!
//! Each can be made again from its lineage, so none is repaired: one that is incomplete is deleted, and so is one whose
//! snapshot can no longer be read.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_node::Retention;
use trefoil_plan::{StoredTable, TableLayout};
use trefoil_protocol::job::{Delivery, Outcome};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{
    ChunkSize, Commitment, Dataset, Digest, Folder, Location, Shares, StoreError, decode, encode, shares_of,
};
use trefoil_wire::Party;

use crate::audit::now_s;
use crate::ledger::{Ledger, Pinned};

const PREFIX: &str = "tables/stored/";
const SWEEP_PERIOD: Duration = Duration::from_secs(2);
/// The store is listed once in so many sweeps, for shares that no table has.
const SWEEPS_A_LISTING: usize = 15;

/// All that is known of a table before its shares are made.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Draft {
    pub owner: String,
    pub fingerprint: Digest,
    pub snapshot: u64,
    /// [`timelines_of`] that snapshot. Its planes lie beside just those.
    pub timelines: Digest,
    pub layout: TableLayout,
    pub folder: Folder,
}

#[derive(Serialize, Deserialize)]
struct Record {
    draft: Draft,
    /// Covers the attempts that made it.
    lineage: Digest,
    datasets: Vec<Dataset>,
    since_s: u64,
}

impl Record {
    /// Two parties have the same name only for shares of the same rows. A table from another version of the protocol
    /// has another name than it was stored under, and is not read.
    fn name(&self) -> Digest {
        Digest::of(
            "trefoil stored table",
            &(trefoil_wire::PROTOCOL_VERSION, &self.draft, self.lineage, &self.datasets),
        )
    }
}

pub(super) fn timelines_of(snapshot: &Pinned) -> Digest {
    Digest::of("trefoil stored table's timelines", &(snapshot.position, &snapshot.manifest.datasets))
}

/// The stored tables of one party.
pub(crate) struct StoredTables {
    party: Party,
    pub(super) term: Arc<Term>,
    shares: Shares,
    limits: Retention,
    /// By their names. Locked across each write, so that it and the catalog change in the same order.
    records: tokio::sync::Mutex<BTreeMap<Digest, Arc<Record>>>,
    /// Those that open queries are making.
    drafts: Mutex<Vec<Weak<Draft>>>,
}

impl StoredTables {
    pub async fn open(
        party: Party,
        term: Arc<Term>,
        store: &Location,
        limits: Retention,
    ) -> Result<Self, StoreError> {
        let mut records = BTreeMap::new();
        for (key, bytes) in term.catalog().list(PREFIX).await? {
            match decode::<Record>(&bytes).filter(|record| key == key_of(record.name())) {
                Some(record) => _ = records.insert(record.name(), Arc::new(record)),
                None => term.write(&[(&key, None)]).await?,
            }
        }
        let (shares, records) = (Shares::open(store)?, tokio::sync::Mutex::new(records));
        Ok(Self { party, term, shares, limits, records, drafts: Mutex::default() })
    }

    /// Makes room for a table, by deleting its owner's oldest. The room is held as long as the result is.
    pub(super) async fn reserve(&self, draft: Draft) -> Result<Arc<Draft>, Failure> {
        let mut records = self.records.lock().await;
        let mut drafts = self.open_drafts();
        drafts.retain(|open| {
            open.folder != draft.folder && records.values().all(|it| it.draft.folder != open.folder)
        });
        let is_within_quota = |tables: &[&Draft]| {
            let own: Vec<_> = tables.iter().filter(|table| table.owner == draft.owner).collect();
            let mib = own.iter().map(|table| table.layout.bytes()).sum::<u64>() >> 20;
            own.len() <= self.limits.tables_each && mib <= self.limits.tables_mib_each
        };
        let mut tables: Vec<&Draft> = drafts.iter().map(|open| &**open).chain([&draft]).collect();
        if !is_within_quota(&tables) {
            return Err(Failure::Refused("the table is over your quota of stored tables".into()));
        }
        let mut newest_first: Vec<(Digest, Arc<Record>)> = records.clone().into_iter().collect();
        newest_first.sort_by_key(|(name, record)| std::cmp::Reverse((record.since_s, *name)));
        let mut evicted = Vec::new();
        for (name, record) in &newest_first {
            tables.push(&record.draft);
            if !is_within_quota(&tables) {
                tables.pop();
                evicted.push(*name);
            }
        }
        if tables.iter().map(|table| table.layout.bytes()).sum::<u64>() >> 20 > self.limits.tables_mib {
            return Err(Failure::Refused("the room for stored tables is full".into()));
        }
        self.delete(&mut records, |name, _| evicted.contains(name)).await?;
        let draft = Arc::new(draft);
        self.drafts.lock().push(Arc::downgrade(&draft));
        Ok(draft)
    }

    fn open_drafts(&self) -> Vec<Arc<Draft>> {
        let mut drafts = self.drafts.lock();
        drafts.retain(|draft| draft.strong_count() > 0);
        drafts.iter().filter_map(Weak::upgrade).collect()
    }

    /// Keeps a table, if the `commitments` to this party's two shares are those of its own settled `outcome`.
    pub(super) async fn save(
        &self,
        draft: &Draft,
        outcome: &Outcome,
        commitments: Vec<Vec<[Commitment; 3]>>,
    ) -> Result<(), Failure> {
        if !are_of(self.party, &commitments, outcome) {
            return Err(Failure::Refused("those are other shares than were stored here".into()));
        }
        let dataset = |((shape, planes), chunks): (&(trefoil_gates::Shape, usize), _)| Dataset {
            folder: draft.folder,
            size: ChunkSize { planes: *planes, rows: shape.len },
            chunks,
        };
        let datasets = draft.layout.datasets.iter().zip(commitments).map(dataset).collect();
        let record = Record { draft: draft.clone(), lineage: outcome.lineage, datasets, since_s: now_s() };
        let (name, mut records) = (record.name(), self.records.lock().await);
        let is_replaced = |other: &Draft| {
            (&other.owner, other.fingerprint, other.snapshot)
                == (&draft.owner, draft.fingerprint, draft.snapshot)
        };
        self.delete(&mut records, |other, old| *other != name && is_replaced(old)).await?;
        self.term.write(&[(&key_of(name), Some(&encode(&record)))]).await?;
        records.insert(name, Arc::new(record));
        Ok(())
    }

    /// For each fingerprint, the name of the researcher's table, if this party has all its shares.
    pub(super) async fn find(
        &self,
        owner: &str,
        snapshot: &Pinned,
        fingerprints: &[Digest],
    ) -> Result<Vec<Option<Digest>>, Failure> {
        let (timelines, mut records) = (timelines_of(snapshot), self.records.lock().await.clone());
        records.retain(|_, record| record.draft.owner == owner && record.draft.timelines == timelines);
        let mut names = BTreeMap::new();
        for (name, record) in
            records.iter().filter(|(_, record)| fingerprints.contains(&record.draft.fingerprint))
        {
            if self.is_complete(record).await? {
                names.insert(record.draft.fingerprint, *name);
            }
        }
        Ok(fingerprints.iter().map(|fingerprint| names.get(fingerprint).copied()).collect())
    }

    async fn is_complete(&self, record: &Record) -> Result<bool, StoreError> {
        let present = self.shares.list(record.draft.folder).await?;
        let mut objects = record.datasets.iter().flat_map(|dataset| dataset.objects_of_party(self.party));
        Ok(objects.all(|(_, id)| present.contains(&id.commitment)))
    }

    /// The tables with these names, for a query of `owner`'s on `snapshot`. Their datasets are added to its own.
    pub(super) async fn for_query(
        &self,
        owner: &str,
        snapshot: &Pinned,
        names: &[[u8; 32]],
        datasets: &mut Vec<Dataset>,
    ) -> Result<Vec<StoredTable>, Failure> {
        if names.len() > self.limits.tables_each {
            return Err(Failure::Refused("the query names more stored tables than you can have".into()));
        }
        let mut tables = Vec::new();
        for &name in names {
            let record = self.records.lock().await.get(&Digest(name)).cloned();
            let record =
                record.filter(|it| it.draft.owner == owner && it.draft.timelines == timelines_of(snapshot));
            let record = record.ok_or_else(|| Failure::Unavailable("a stored table is gone".into()))?;
            let (fingerprint, layout) = (record.draft.fingerprint.0, record.draft.layout.clone());
            tables.push(StoredTable { fingerprint, layout, first_dataset: datasets.len() });
            datasets.extend_from_slice(&record.datasets);
        }
        Ok(tables)
    }

    /// Deletes the tables that `is_doomed` picks.
    pub(super) async fn forget(&self, is_doomed: impl Fn(&Draft) -> bool) -> Result<(), StoreError> {
        self.delete(&mut *self.records.lock().await, |_, draft| is_doomed(draft)).await
    }

    async fn delete(
        &self,
        records: &mut BTreeMap<Digest, Arc<Record>>,
        is_doomed: impl Fn(&Digest, &Draft) -> bool,
    ) -> Result<(), StoreError> {
        let doomed = records.iter().filter(|(name, record)| is_doomed(name, &record.draft));
        for (name, folder) in doomed.map(|(name, record)| (*name, record.draft.folder)).collect::<Vec<_>>() {
            // The shares go first, since a full disk can keep the catalog from changing.
            self.shares.retain(folder, &BTreeSet::new()).await?;
            self.term.write(&[(&key_of(name), None)]).await?;
            records.remove(&name);
        }
        Ok(())
    }

    /// Deletes tables as their snapshots go, and shares that no table has, for ever.
    pub async fn keep_sweeping(&self, ledger: &Arc<Ledger>) -> Infallible {
        loop {
            for sweep in 0..SWEEPS_A_LISTING {
                let swept =
                    if sweep == 0 { self.delete_unclaimed().await } else { self.delete_stale(ledger).await };
                if let Err(error) = swept {
                    tracing::warn!(%error, "cannot delete stored tables");
                }
                tokio::time::sleep(SWEEP_PERIOD).await;
            }
        }
    }

    async fn delete_stale(&self, ledger: &Arc<Ledger>) -> Result<(), StoreError> {
        let numbers: BTreeSet<u64> = self.records.lock().await.values().map(|it| it.draft.snapshot).collect();
        for number in numbers {
            let timelines = match ledger.pin_retained(number).await {
                Ok(snapshot) => Some(timelines_of(&snapshot)),
                Err(Failure::Refused(_)) => None,
                Err(_) => continue,
            };
            self.forget(|draft| draft.snapshot == number && Some(draft.timelines) != timelines).await?;
        }
        Ok(())
    }

    async fn delete_unclaimed(&self) -> Result<(), StoreError> {
        for folder in self.shares.table_folders().await? {
            let records = self.records.lock().await;
            let is_claimed = records.values().any(|record| record.draft.folder == folder)
                || self.open_drafts().iter().any(|draft| draft.folder == folder);
            if !is_claimed {
                self.term.confirm().await?;
                self.shares.retain(folder, &BTreeSet::new()).await?;
            }
        }
        Ok(())
    }
}

fn key_of(name: Digest) -> String {
    format!("{PREFIX}{name}")
}

/// Whether `commitments` has just those of the `outcome` for this party's two shares of each chunk.
fn are_of(party: Party, commitments: &[Vec<[Commitment; 3]>], outcome: &Outcome) -> bool {
    let is_own = |(all, delivery): (&[Commitment; 3], &Delivery)| matches!(delivery, Delivery::Stored(own) if *own == shares_of(party).map(|share| all[share]));
    commitments.iter().map(Vec::len).eq(outcome.groups.iter().map(Vec::len))
        && commitments.iter().flatten().zip(outcome.groups.iter().flatten()).all(is_own)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_party_keeps_no_list_but_that_of_its_own_shares() {
        let chunks = [0, 1].map(|chunk| [0, 1, 2].map(|share| Digest::of("test", &(chunk, share))));
        for party in 0..3 {
            let own = chunks.map(|chunk| Delivery::Stored(shares_of(party).map(|share| chunk[share])));
            let outcome =
                Outcome { groups: vec![own.into()], lineage: Digest::default(), traffic: Default::default() };
            assert!(are_of(party, &[chunks.into()], &outcome));
            let [first, second] = chunks;
            let mut forgeries =
                vec![vec![vec![second, first]], vec![vec![first]], vec![vec![first], vec![second]]];
            for share in shares_of(party) {
                let mut altered = second;
                altered[share] = Digest::default();
                forgeries.push(vec![vec![first, altered]]);
            }
            assert!(forgeries.iter().all(|forged| !are_of(party, forged, &outcome)));
        }
    }
}
