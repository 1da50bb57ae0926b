//! An operator's backup and restore. They run beside the party's coordinator, with the same settings.
//!
//! The crate `store` copies and checks. This says which records go with the shares, and leaves a restored party its gap.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use trefoil_node::Config;
use trefoil_records::LeaseStatus;
use trefoil_store::backup::{self, BackupError, Cells, Disks, PeerBackup, Scope, Taken};
use trefoil_store::catalog::{Catalog, Term};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, History, LogCopy, Owner, Shares, StoreError, StoredLog, decode, encode};
use trefoil_wire::{Endpoint, Party, Release, stretched};

use crate::audit::{DAY_S, now_s};
pub use crate::continuity::Gap;
use crate::continuity::{self, Decision, Record, Situation};
use crate::ledger::parties::{ask_for_backup, ask_for_scrub};
use crate::ledger::recovery::hospitals_to_hear;
use crate::records::Records;
use crate::upgrades::Votes;

/// A result may be discarded after the backup, and can be computed again. Work that was under way has lost its shares.
const LEFT_OUT: [&str; 9] = [
    "ticket/",
    "detached/",
    "resumable",
    "passed/",
    "merge/",
    "signed/folders",
    "roster",
    continuity::KEY,
    continuity::DECISION_KEY,
];
const SEIZE_TIMEOUT: Duration = Duration::from_secs(30);

/// Has the party of this `endpoint` read all its files now, and repair the damaged ones. Returns how many share objects it has.
pub async fn scrub(endpoint: &Endpoint) -> Result<usize, Failure> {
    ask_for_scrub(endpoint).await
}

/// One party, as its operator's commands reach it.
pub struct Operator<'a> {
    /// Its number.
    pub party: Party,
    /// Its coordinator's settings.
    pub config: &'a Config,
    /// Its catalog.
    pub catalog: Arc<dyn Catalog>,
}

/// What a restore has brought back.
pub struct Restored {
    /// The number of the newest snapshot.
    pub snapshot: u64,
    /// Whether the backup has later snapshots.
    pub is_cut_short: bool,
    /// How many share objects were damaged in the backup.
    pub damaged: usize,
    /// The snapshots of which the backup has every batch.
    pub restorable: Vec<RangeInclusive<u64>>,
    /// What the party has yet to learn.
    pub gap: Gap,
}

/// Where a party stands after a restore.
pub struct Standing {
    /// There is none if it was not restored, or has caught up.
    pub gap: Option<Gap>,
    /// The hospitals that have yet to confirm their last change, or to take other steps.
    pub silent: BTreeSet<u32>,
    /// Those of them that are known to have lost changes.
    pub with_losses: BTreeSet<u32>,
    restores: BTreeSet<Digest>,
    head: u64,
}

/// What an operator allows one run of a backup.
#[derive(Clone, Copy)]
pub struct Allowances {
    /// To replace the last backup even if the party lacks something.
    pub accepts_loss: bool,
    /// To drop all that the store has erased, whatever the other parties' backups depend on.
    pub erases_now: bool,
}

impl Gap {
    /// Until this time, a query that was asked in the gap would count against a budget.
    pub fn budgets_until_s(self) -> Option<u64> {
        Some(self.until_s.saturating_add(DAY_S)).filter(|&until_s| until_s > now_s())
    }
}

impl Operator<'_> {
    fn disks(&self) -> Disks<'_> {
        let (keys, store) = (self.config.network.signing_keys(), &self.config.store);
        Disks { party: self.party, keys, store, catalog: &*self.catalog }
    }

    /// Replaces the backup at `location`.
    pub async fn back_up(&self, location: &str, allowed: Allowances) -> Result<Taken, BackupError> {
        // It is read first, so that the lineages in it are older than all that the backup lacks.
        let note = encode(&self.continuity().await?);
        let (stored, own) =
            (Votes::read(&*self.catalog, &self.config.network).await?.tally.stored(), Release::own());
        if stored > own.stored {
            let why = format!(
                "{own} cannot read format {stored}, which this party stores; use the release in force"
            );
            return Err(BackupError::Refused(why));
        }
        let endpoint = self.config.endpoint().map_err(|error| BackupError::Refused(error.to_string()))?;
        let ask = async |peer| match allowed.erases_now {
            true => PeerBackup::Absent,
            false => ask_for_backup(&endpoint, peer).await,
        };
        let scope = Scope {
            left_out: &LEFT_OUT,
            audit_pages: crate::audit::archived_pages,
            note,
            accepts_loss: allowed.accepts_loss,
        };
        let kept = async |history: &History| self.kept_snapshots(history).await;
        backup::take(&self.disks(), location, scope, kept, ask, async |last, audit_pages, now| {
            self.lost_between(last, audit_pages, now).await
        })
        .await
    }

    /// Names a record that a party never forgets, and that this one has had.
    async fn lost_between(
        &self,
        last: &Cells<'_>,
        audit_pages: &Cells<'_>,
        now: &Cells<'_>,
    ) -> Result<Option<String>, StoreError> {
        for (key, bytes) in last.iter().filter(|&(key, bytes)| now.get(key) != Some(bytes)) {
            let is_lost = match now.get(key) {
                _ if Votes::has_gone_back(key, bytes, now.get(key).copied()) => true,
                Some(_) => false,
                None => Records::is_lasting(key, bytes) || key.starts_with(crate::enrolment::PREFIX),
            };
            if is_lost {
                return Ok(Some(format!("the record {key}")));
            }
        }
        let page = crate::audit::page_with_lost_record(last, audit_pages, now, &self.config.store).await?;
        Ok(page.map(|page| format!("a record on page {page} of the audit log")))
    }

    /// One clock ends no lease, so one that has expired here counts until the party has deleted its snapshot.
    async fn kept_snapshots(&self, history: &History) -> Result<BTreeSet<u64>, StoreError> {
        let Config { store, network, .. } = self.config;
        let mut leases = Records::stored_state(&*self.catalog, store, self.party, network).await?.leases;
        leases.retain(|lease| {
            let (name, logged) = (lease.snapshot, history.position(lease.snapshot.number));
            lease.status == LeaseStatus::Granted
                && logged.is_some_and(|logged| name.digest.is_none_or(|digest| digest == logged.digest.0))
        });
        let (shares, mut kept) = (Shares::open(store)?, BTreeSet::new());
        for lease in leases.iter() {
            let form = history.form_of(lease.snapshot.number).and_then(|number| history.snapshot(number));
            if let Some(form) = form
                && (lease.until_s > now_s()
                    || shares.missing(self.party, &form.readable().datasets).await?.is_empty())
            {
                kept.insert(lease.snapshot.number);
            }
        }
        Ok(kept)
    }

    /// Fills the party's empty store and catalog from the backup at `location`, without snapshots after number `up_to`.
    pub async fn restore(&self, location: &str, up_to: Option<u64>) -> Result<Restored, BackupError> {
        let restored = backup::restore(&self.disks(), location, up_to).await?;
        let gap = Gap { from_s: restored.taken_s, until_s: now_s() };
        if !restored.was_finished {
            let term = tokio::time::timeout(
                stretched(SEIZE_TIMEOUT),
                Term::seize(self.catalog.clone(), stretched(crate::ELECTION_TIMEOUT)),
            )
            .await;
            let term = Arc::new(term.map_err(|_| StoreError::Catalog("it takes no writes".into()))?);
            Record::restore(decode(&restored.note).flatten(), gap, term.clone(), &self.config.store).await?;
            term.resign().await?;
        }
        let report = Restored {
            snapshot: restored.snapshot,
            is_cut_short: restored.is_cut_short,
            damaged: restored.damaged,
            restorable: restored.restorable.clone(),
            gap,
        };
        restored.finish().await?;
        Ok(report)
    }

    /// Says what stands between this party and answering queries.
    pub async fn standing(&self) -> Result<Standing, BackupError> {
        let record = self.continuity().await?;
        let restores = record.as_ref().map(Record::open_restores).unwrap_or_default();
        let Disks { keys, store, catalog, .. } = self.disks();
        let records = continuity::StoredRecords::read(catalog, store).await?;
        let history = StoredLog { catalog, copy: &LogCopy::open(store)? }.history(&keys).await?;
        let leased = self.kept_snapshots(&history).await?;
        let hospitals = hospitals_to_hear(&history, &self.config.network.hospitals);
        let with_dues = |restores: &BTreeSet<Digest>| {
            let has_dues = |&hospital: &u32| {
                let now = Situation::new(&history, hospital, restores.clone(), &leased);
                !records.of(hospital, &now).dues(&now).is_empty()
            };
            hospitals.iter().copied().filter(has_dues).collect()
        };
        Ok(Standing {
            gap: record.and_then(|it| it.open_gap()),
            silent: with_dues(&restores),
            with_losses: with_dues(&BTreeSet::new()),
            head: history.head().number,
            restores,
        })
    }

    /// Has the coordinator close the gap that `standing` shows, once the rows of the hospitals `without` are left out.
    /// A party without a gap only agrees to leave them out.
    pub async fn reopen(
        &self,
        standing: Standing,
        without: &[u32],
        trusts_others: bool,
    ) -> Result<(), BackupError> {
        let (Standing { restores, head, .. }, without) = (standing, without.iter().copied().collect());
        Ok(Decision { restores, without, trusts_others, head, time_s: now_s() }.write(&*self.catalog).await?)
    }

    async fn continuity(&self) -> Result<Option<Record>, StoreError> {
        let Disks { party, keys, store, catalog } = self.disks();
        Owner::new(party, keys, store)?.require_marks(catalog).await?;
        Record::read(catalog, store).await
    }
}
