//! The shares of saved tables and extracts. They are a cache: a party may delete them at any time, and a client then has them made
//! again. crates/coordinator/README.md has the argument.

#[cfg(test)]
pub(super) mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use trefoil_plan::{TableId, TableLayout};
use trefoil_protocol::approval::Basis;
use trefoil_protocol::job::JobId;
use trefoil_protocol::retention::Ticket;
use trefoil_protocol::tables::{TableShares, TableTerms, has_stored};
use trefoil_records::{Body, StoredTable};
use trefoil_store::upload::Failure;
use trefoil_store::{Dataset, Digest, Folder, Position, StoreError, decode, encode};

use super::{Queries, Query};
use crate::audit::DAY_S;

const SWEEP_PERIOD: Duration = Duration::from_secs(2);
/// The store is listed only so often, unless something has happened.
const IDLE_SWEEP_PERIOD: Duration = Duration::from_secs(60);
/// What a record has room for, beside its other fields.
const MAX_DESCRIPTION_BYTES: usize = 7 << 10;
const MAX_NAME_BYTES: usize = 63;

/// The tables that a query may read.
pub(super) type Readable = BTreeMap<TableId, (TableLayout, Dataset)>;

/// What one query does with tables.
pub(super) struct Claim {
    researcher: String,
    /// `None` while the query is planned.
    job: Option<JobId>,
    pub folders: Vec<Folder>,
    made: Option<TableTerms>,
    made_mib: u64,
}

/// A query claims a folder and then looks at `doomed`, and a sweep does the two the other way round. So no folder that a
/// query has found whole is deleted under it, unless its erasure is due or it turns out to be damaged.
#[derive(Default)]
pub(super) struct Claims {
    held: Mutex<Vec<Weak<Claim>>>,
    /// The folder that a sweep may be emptying.
    doomed: Mutex<Option<Folder>>,
}

impl Claims {
    fn all(&self) -> Vec<Arc<Claim>> {
        self.held.lock().iter().filter_map(Weak::upgrade).collect()
    }

    /// The tables that a researcher is making take at most `most_mib` together.
    fn add(&self, claim: Claim, most_mib: u64) -> Result<Arc<Claim>, Failure> {
        let mut all = self.held.lock();
        all.retain(|it| it.strong_count() > 0);
        let own = all.iter().filter_map(Weak::upgrade).filter(|it| it.researcher == claim.researcher);
        if claim.made.is_some() && own.map(|it| it.made_mib).sum::<u64>() + claim.made_mib > most_mib {
            return Err(Failure::Unavailable("the other tables that you are making leave no room".into()));
        }
        let claim = Arc::new(claim);
        all.push(Arc::downgrade(&claim));
        Ok(claim)
    }
}

/// The most that a dataset takes at one party. Two shares in three are stored as seeds.
fn mib_of(dataset: &Dataset) -> u64 {
    ((dataset.size.object_bytes() * dataset.chunks.len()) as u64).div_ceil(1 << 20)
}

impl Queries {
    /// The tables that this party keeps: each researcher's newest, as far as they have room.
    fn kept_tables(&self) -> Vec<(StoredTable, TableShares)> {
        let (state, limits) = (self.ledger.records().state(), self.retention());
        let (mut kept, mut certified, mut taken) =
            (Vec::new(), BTreeSet::new(), BTreeMap::<_, (usize, u64)>::new());
        for table in &state.tables {
            let Some(shares) = TableShares::decode(&table.shares) else { continue };
            let rows = (&table.researcher, table.snapshot, shares.id);
            if certified.contains(&rows)
                || self.ledger.snapshot_name(table.snapshot.number) != Some(table.snapshot)
            {
                continue;
            }
            certified.extend(table.is_certified.then_some(rows));
            let (count, mib) = taken.entry(&table.researcher).or_default();
            (*count, *mib) = (*count + 1, *mib + mib_of(&shares.dataset));
            if *count <= limits.results_each && *mib <= limits.tables_mib() {
                kept.push((table.clone(), shares));
            }
        }
        kept
    }

    /// Those of one researcher on one snapshot that are certified, and that have all their files here. They stay while
    /// the claim lives, although a newer copy, a `DROP` or a withdrawal may end their records.
    pub(super) async fn readable_tables(
        &self,
        researcher: &str,
        snapshot: Position,
    ) -> Result<(Readable, Arc<Claim>), Failure> {
        let is_readable = |it: &StoredTable| {
            it.is_certified && it.researcher == researcher && it.snapshot.digest == Some(snapshot.digest.0)
        };
        let mut tables =
            Vec::from_iter(self.kept_tables().into_iter().filter(|it| is_readable(&it.0)).map(|it| it.1));
        let folders = tables.iter().map(|it| it.dataset.folder).collect();
        let claim = Claim { researcher: researcher.into(), job: None, folders, made: None, made_mib: 0 };
        let claim = self.tables.add(claim, 0)?;
        let doomed = *self.tables.doomed.lock();
        tables.retain(|it| Some(it.dataset.folder) != doomed);
        let missing =
            self.ledger.missing(&Vec::from_iter(tables.iter().map(|it| it.dataset.clone()))).await?;
        let whole = tables.into_iter().filter(|it| missing.iter().all(|id| id.folder != it.dataset.folder));
        Ok((whole.filter_map(|it| Some((it.id, (decode(&it.layout)?, it.dataset)))).collect(), claim))
    }

    /// The planner's names for those, on the snapshot with this number.
    pub(super) async fn table_ids(&self, researcher: &str, number: u64) -> Result<Vec<Digest>, Failure> {
        let Some(digest) = self.ledger.snapshot_name(number).and_then(|name| name.digest) else {
            return Ok(Vec::new());
        };
        let (tables, _) =
            self.readable_tables(researcher, Position { number, digest: Digest(digest) }).await?;
        Ok(tables.into_keys().map(Digest).collect())
    }

    /// Notes the folders that a job reads, and checks that there is room for the table that it makes.
    pub(super) async fn claim_tables(
        &self,
        query: &Query,
        (job, snapshot): (JobId, u64),
        mut folders: Vec<Folder>,
        made: Option<(String, TableShares)>,
    ) -> Result<Option<Arc<Claim>>, Failure> {
        let (mut terms, made_mib) = (None, made.as_ref().map_or(0, |it| mib_of(&it.1.dataset)));
        if let Some((name, mut shares)) = made {
            self.check_making(query, &name, &shares).await?;
            folders.push(shares.dataset.folder);
            shares.dataset.chunks.clear();
            let snapshot = self.ledger.snapshot_name(snapshot);
            let snapshot =
                snapshot.ok_or_else(|| Failure::Refused("nothing has been uploaded yet".into()))?;
            terms = Some(TableTerms { name, snapshot, shares });
        }
        let claim =
            Claim { researcher: query.researcher.clone(), job: Some(job), folders, made: terms, made_mib };
        (!claim.folders.is_empty()).then(|| self.tables.add(claim, self.retention().tables_mib())).transpose()
    }

    async fn check_making(&self, query: &Query, name: &str, shares: &TableShares) -> Result<(), Failure> {
        let (mib, most) = (mib_of(&shares.dataset), self.retention().tables_mib());
        let refused = |why: String| Err(Failure::Refused(why));
        if matches!(query.basis, Basis::Release) {
            return refused("max_rows needs a study".into());
        } else if name.len() > MAX_NAME_BYTES || encode(shares).len() > MAX_DESCRIPTION_BYTES {
            return refused("the table has too many columns to be stored, or too long a name".into());
        } else if mib > most || self.retention().results_each == 0 {
            return refused(format!(
                "the table takes {mib} MiB, and {most} is the most; lower max_rows, or leave out columns"
            ));
        }
        match self.jobs.scratch().free_bytes().await.map(|bytes| bytes >> 20) {
            // Uploads and merges need the rest.
            Some(free) if mib > free / 4 => Err(Failure::Unavailable(format!(
                "the table takes {mib} MiB, and its store has only {free} free"
            ))),
            _ => Ok(()),
        }
    }

    fn maker(&self, researcher: &str, ticket: Ticket) -> Result<(Arc<Query>, TableTerms), Failure> {
        let made = |query: Arc<Query>| {
            let terms = query.started.get()?.as_ref().ok()?.room.tables.as_ref()?.made.clone()?;
            Some((query, terms))
        };
        let found = self.find(researcher, ticket).and_then(made);
        found.ok_or_else(|| Failure::Unavailable("it has lost the query that made the table".into()))
    }

    /// The terms for the table that an attached query has made, with a time after those of the researcher's others.
    pub(super) fn table_terms(&self, researcher: &str, ticket: Ticket) -> Result<(u64, TableTerms), Failure> {
        let state = self.ledger.records().state();
        let after = state.tables.iter().find(|it| it.researcher == researcher).map_or(0, |it| it.time_s + 1);
        Ok((self.ledger.clock().now_s().max(after), self.maker(researcher, ticket)?.1))
    }

    /// A party votes only for what its own job has stored, under the commitments of its own two shares.
    pub(super) fn check_table_record(&self, researcher: &str, record: &Body) -> Result<(), Failure> {
        let &Body::StoreTable { ticket, time_s, ref shares, .. } = record else { return Ok(()) };
        let (query, terms) = self.maker(researcher, Ticket(ticket))?;
        let chunks = TableShares::decode(shares).map_or(Vec::new(), |it| it.dataset.chunks);
        let outcome = query.view().and_then(|view| view.ended.clone()?.ok());
        let (offered_s, _) = self.table_terms(researcher, Ticket(ticket))?;
        let is_own = outcome.is_some_and(|it| has_stored(self.ledger.endpoint().party(), &it, &chunks))
            && terms.record(Ticket(ticket), time_s, chunks) == *record
            && time_s <= self.ledger.records().latest_time_s().saturating_add(DAY_S).max(offered_s);
        is_own
            .then_some(())
            .ok_or_else(|| Failure::Refused("that is not the table which it has stored".into()))
    }

    pub(super) fn table_tickets(&self, researcher: &str, name: &str, snapshot: u64) -> Vec<Ticket> {
        let is_named = |it: &&StoredTable| {
            (&*it.researcher, &*it.name, it.snapshot.number) == (researcher, name, snapshot)
        };
        self.ledger.records().state().tables.iter().filter(is_named).map(|it| Ticket(it.ticket)).collect()
    }

    /// A worker cannot read an object in this folder. The table is given up, with the queries that read it.
    pub async fn lose_table(&self, folder: Folder) -> Result<(), Failure> {
        let why = "its shares of a saved table are lost; ask again, and they are made anew";
        tracing::warn!(%folder, "a saved table is damaged");
        let deleted = self.ledger.delete_table(folder, &BTreeSet::new()).await;
        for claim in self.tables.all().iter().filter(|claim| claim.folders.contains(&folder)) {
            claim.job.inspect(|&job| self.jobs.give_up(job, why.to_owned()));
        }
        deleted.map_err(Failure::from).and(Err(Failure::Unavailable(why.to_owned())))
    }

    /// Deletes the shares that no record names, and those that a withdrawal has reached, for ever.
    pub async fn sweep_tables(&self) -> Infallible {
        let mut last = None;
        loop {
            tokio::time::sleep(SWEEP_PERIOD).await;
            let claimed = self.claimed_folders();
            let grounds = (self.ledger.records().state(), self.ledger.newest_known().position, claimed);
            let is_fresh = |(known, at): &(_, tokio::time::Instant)| {
                *known == grounds && at.elapsed() < IDLE_SWEEP_PERIOD
            };
            if !last.as_ref().is_some_and(is_fresh) {
                match self.sweep_tables_once().await {
                    Ok(()) => {
                        last = self.ledger.is_caught_up().then(|| (grounds, tokio::time::Instant::now()))
                    }
                    Err(error) => tracing::debug!(%error, "cannot delete the shares of saved tables"),
                }
            }
        }
    }

    /// Those that a query is still to read, and those that wait for their record. A client that stays connected keeps no others.
    fn claimed_folders(&self) -> BTreeSet<Folder> {
        let queries = Vec::from_iter(self.by_label.lock().values().filter_map(Weak::upgrade));
        let ended = BTreeSet::from_iter(
            queries.iter().filter(|it| it.has_ended()).filter_map(|it| Some(it.admission()?.job)),
        );
        let folders = |claim: Arc<Claim>| match claim.job.is_some_and(|job| ended.contains(&job)) {
            true => claim.made.iter().map(|terms| terms.shares.dataset.folder).collect(),
            false => claim.folders.clone(),
        };
        self.tables.all().into_iter().flat_map(folders).collect()
    }

    async fn sweep_tables_once(&self) -> Result<(), StoreError> {
        // A folder is claimed before it is there, and has a vote before its claim ends. So in this order none is missed.
        let folders = self.ledger.table_folders().await?;
        let claimed = self.claimed_folders();
        let (kept, party) = (self.kept_tables(), self.ledger.endpoint().party());
        for folder in folders {
            let Folder::Table { snapshot, .. } = folder else { continue };
            let to_erasure = self.ledger.time_to_erasure(snapshot).await;
            // An old disk may lack a record that the others have.
            let is_undecided = to_erasure.is_none() && !self.ledger.is_caught_up();
            let is_spared =
                |claimed: &BTreeSet<_>| claimed.contains(&folder) && to_erasure != Some(Duration::ZERO);
            if is_spared(&claimed) || is_undecided {
                continue;
            }
            let named =
                kept.iter().map(|it| &it.1.dataset).filter(|it| it.folder == folder && to_erasure.is_none());
            let keep: BTreeSet<_> = named
                .flat_map(|dataset| dataset.objects_of_party(party))
                .map(|(_, id)| id.commitment)
                .collect();
            *self.tables.doomed.lock() = keep.is_empty().then_some(folder);
            let deleted = match keep.is_empty() && is_spared(&self.claimed_folders()) {
                true => Ok(()),
                false => self.ledger.delete_table(folder, &keep).await,
            };
            *self.tables.doomed.lock() = None;
            deleted?;
        }
        Ok(())
    }
}
