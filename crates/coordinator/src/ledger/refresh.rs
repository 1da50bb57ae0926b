//! When a party takes a refresh. `crates/store/README.md` has the argument.
//!
//! A refresh is a batch of rows, and perhaps a second with its opt-out list. Each is uploaded and checked like any other.
//! An entry has both or neither, and no other change of their hospital.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_store::upload::{Failure, Superseded, check_name};
use trefoil_store::{Batch, BatchKind, BatchName, Change, Digest, History, Position, Refresh, StoreError};
use trefoil_wire::Release;

use super::collect::Collector;
use super::intake::PendingChange;
use super::merge::Commit;
use super::{Ledger, Repair};

const SUPERSEDED_PER_PAGE: usize = 1000;

/// Why the refresh of this batch, which the log lacks, can never go in. That follows from the log alone, so the parties agree.
pub(super) fn obstacle_to_refresh(history: &History, batch: &Batch) -> Option<String> {
    let (refresh, hospital) = (batch.refresh.as_ref()?, batch.name.hospital);
    let last = history.last_change_by(hospital);
    let is_in_force = |name: &&String| history.standing_lists(hospital).any(|list| list.name == **name);
    if let Some(used) = refresh.batches(hospital).find(|name| history.batch(name).is_some()) {
        Some(is_used(&used))
    } else if !history.contains(refresh.after) {
        Some(
            "the parties have gone back to a backup since the refresh began, so it is not made. Export again, and \
             refresh under a new name"
                .into(),
        )
    } else if last != refresh.after {
        Some(refresh_is_overtaken(refresh))
    } else {
        let unknown = refresh.ends.iter().find(|name| !is_in_force(name))?;
        Some(format!("you have no opt-out list {unknown:?} in force, so the refresh is not made"))
    }
}

pub(super) fn refresh_is_overtaken(refresh: &Refresh) -> String {
    format!(
        "another of your changes went in after the refresh began, so {:?} is not made. Export again, so that the export \
         has that change, and refresh under a new name",
        refresh.name
    )
}

fn is_used(name: &BatchName) -> String {
    format!("{name} is in already, and is no part of this refresh; choose another name")
}

/// Whether each refresh in `change` has all its batches there, and nothing else of its hospital.
pub(super) fn has_whole_refreshes(change: &Change) -> bool {
    change.added.iter().all(|batch| {
        let (Some(refresh), hospital) = (&batch.refresh, batch.name.hospital) else { return true };
        let own = || change.added.iter().filter(|it| it.name.hospital == hospital);
        own().all(|it| it.refresh == batch.refresh)
            && own().map(|it| it.name.clone()).eq(refresh.batches(hospital))
            && change.withdrawn.iter().all(|name| name.hospital != hospital)
    })
}

/// Fails if a settled change must get no receipt because of a refresh: it has not had the effect that it asks for, or no longer has.
pub(super) fn check_outcome(history: &History, pending: &PendingChange) -> Result<(), Failure> {
    let Some(batch @ Batch { name, .. }) = pending.batch().map(Arc::as_ref) else { return Ok(()) };
    let superseded = |name: &BatchName| {
        Some(format!("{name} was superseded by your refresh in snapshot {}", history.superseded_in(name)?))
    };
    let why = match (history.batch(name), history.refresh_of(name), &batch.refresh) {
        (None, _, Some(_)) => obstacle_to_refresh(history, batch),
        (None, _, None) => batch
            .replaced()
            .and_then(|old| superseded(&old))
            .map(|why| why + ", so nothing was added in its place"),
        (_, None, Some(_)) => Some(is_used(name)),
        (_, Some(logged), Some(asked)) if !logged.has_effect_of(asked) => Some(format!(
            "the refresh {:?} is in already, with another --opt-outs or --end-list; choose another name",
            logged.name
        )),
        _ => superseded(name).map(|why| why + ", and a name is used once"),
    };
    why.map_or(Ok(()), |why| Err(Failure::Refused(why)))
}

impl Ledger {
    /// Fails unless this change is no refresh, or a well-formed part of one that this network can store.
    pub(super) async fn check_refresh(self: &Arc<Self>, pending: &PendingChange) -> Result<(), Failure> {
        let Some((batch, Some(refresh))) = pending.batch().map(|it| (it, &it.refresh)) else { return Ok(()) };
        self.check_can_refresh().await?;
        refresh.ends.iter().try_for_each(|name| check_name(name))?;
        let tables = self.schema_of(&batch.manifest).await?.version.schema.tables.len();
        let is_list = batch.kind == BatchKind::Patients;
        let is_its_part = refresh.batches(batch.name.hospital).nth(is_list.into()).as_ref()
            == Some(&batch.name)
            && (is_list || batch.manifest.sizes.table_rows.len() == tables)
            && batch.replaces.is_none()
            && !batch.spares_later_batches;
        is_its_part
            .then_some(())
            .ok_or_else(|| Failure::Refused(format!("{} is no part of its refresh", batch.name)))
    }

    pub(super) async fn check_can_refresh(self: &Arc<Self>) -> Result<(), Failure> {
        match self.stored_format().await? {
            Change::NUMBERED_FORMAT.. => Ok(()),
            format => Err(Failure::Refused(format!(
                "the network stores format {format}, and a refresh needs format {}. \
                 Ask all three operators to run `trefoil upgrade finalize {} --config FILE`",
                Change::NUMBERED_FORMAT,
                Release::own()
            ))),
        }
    }

    /// The hospitals whose withdrawal of a batch is among these changes. It goes in after their refresh, which must then not linger.
    pub(super) fn withdrawing_among<'a>(
        &self,
        changes: impl Iterator<Item = &'a PendingChange>,
    ) -> BTreeSet<u32> {
        let history = self.log.history();
        let withdrawals = changes.filter(|it| it.batch().is_none() && !it.is_settled_in(&history));
        withdrawals.map(|it| it.name().hospital).collect()
    }

    /// What a refresh that begins now has to follow.
    pub(super) async fn last_change_by(self: &Arc<Self>, hospital: u32) -> Result<Position, Failure> {
        self.check_can_refresh().await?;
        Ok(self.log.history().last_change_by(hospital))
    }
}

impl Repair {
    /// The next few of a hospital's superseded batches, by name.
    pub(super) async fn superseded(
        &self,
        hospital: u32,
        after: Option<String>,
    ) -> Result<Vec<Superseded>, Failure> {
        self.ledger.await_caught_up().await?;
        let lost = self.lost_batches();
        let history = self.ledger.log.history();
        let names = history.batches_of(hospital).map(|(batch, _)| &batch.name);
        let own = names.filter(|it| Some(&it.name) > after.as_ref());
        let describe = |it: &BatchName| {
            let snapshot = history.superseded_in(it)?;
            let deleted_in = (!history.is_stored(it)).then(|| history.last_change_of(it));
            Some(Superseded { name: it.name.clone(), snapshot, is_lost: lost.contains(it), deleted_in })
        };
        Ok(own.filter_map(describe).take(SUPERSEDED_PER_PAGE).collect())
    }
}

impl Collector {
    /// Tidies the intake, and deletes the shares of the refreshes that can no longer go in. What has overtaken one may be
    /// a list of its patients.
    pub(super) async fn tidy_intake(&self) -> Result<(), StoreError> {
        let hospitals = BTreeSet::from_iter(self.ledger.intake.hospitals().into_values());
        let waiting =
            Vec::from_iter(hospitals.into_iter().flat_map(|it| self.ledger.intake.changes_of(it).0));
        let refused = {
            let history = self.ledger.log.history();
            let refreshes = waiting
                .iter()
                .filter(|it| it.pending.refresh().is_some() && it.pending.is_settled_in(&history));
            Vec::from_iter(
                refreshes
                    .filter_map(|it| Some(it.pending.batch()?.folder()))
                    .filter(|it| !history.lists(*it)),
            )
        };
        self.ledger.tidy_intake().await?;
        for folder in refused {
            self.discard(folder).await?;
        }
        Ok(())
    }
}

impl Commit {
    /// For the proposer: those of the `admitted` changes that wait, because a refresh shares an entry with no other change of
    /// its hospital. The earlier change goes first. But if the hospital has lost batches or lists, only a refresh that
    /// supersedes them all may ever be merged.
    pub(super) async fn beside_a_refresh(
        self: &Arc<Self>,
        admitted: impl Iterator<Item = Digest>,
    ) -> BTreeSet<Digest> {
        let mut by_hospital = BTreeMap::<u32, Vec<_>>::new();
        for digest in self.ledger.due_among(admitted) {
            if let Some((pending, _)) = self.ledger.intake.look_up(&digest) {
                by_hospital
                    .entry(pending.name().hospital)
                    .or_default()
                    .push((digest, pending.refresh().cloned()));
            }
        }
        by_hospital.retain(|_, changes| changes.iter().any(|(_, refresh)| *refresh != changes[0].1));
        if by_hospital.is_empty() {
            return BTreeSet::new();
        }
        let (lost, mut deferred) = (self.repair.batches_lost_anywhere().await, BTreeSet::new());
        for (hospital, changes) in by_hospital {
            let history = self.ledger.log.history();
            let own =
                BTreeSet::from_iter(lost.iter().filter(|it| it.hospital == hospital && history.is_live(it)));
            let cures = |refresh: &Refresh| {
                !own.is_empty() && own.is_subset(&history.superseded_by(hospital, refresh).collect())
            };
            let (_, first) = changes
                .iter()
                .find(|(_, refresh)| refresh.as_ref().is_some_and(cures))
                .unwrap_or(&changes[0]);
            deferred
                .extend(changes.iter().filter(|(_, refresh)| refresh != first).map(|(digest, _)| *digest));
        }
        deferred
    }
}
