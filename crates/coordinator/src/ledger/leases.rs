//! Snapshots that researchers have asked to keep, so that a paper's figures can be made again.
//!
//! A lease is a certified record. This file says when a party votes for one, and what it then reads and saves.
//!
//! A withdrawal outranks a lease: a snapshot that has a withdrawn batch is no longer read, and is erased. So is
//! one that patients have left, but its lease then keeps its revision. And a lease is on
//! one snapshot, not on its number. If operators drop that snapshot, the lease saves nothing, and keeps any other from
//! being read or kept by that number.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use trefoil_protocol::retention::{self, Identity, LeaseTerms, TableLease};
use trefoil_records::{Body, Lease, LeaseStatus, RecordId, SignedVote, SnapshotName, State};
use trefoil_store::commit::PROPOSER;
use trefoil_store::upload::Failure;
use trefoil_store::{Dataset, Digest, History};

use super::parties::Request;
use super::room::{MIB, least_bytes};
use super::{Ledger, Pinned, Repair};
use crate::audit::DAY_S;
use crate::records::Authorized;

/// Whether the log has this very snapshot. Without a digest, that is known by its time.
fn is_in(history: &History, name: SnapshotName) -> bool {
    name_in(history, name.number)
        .is_some_and(|own| own == SnapshotName { digest: name.digest.or(own.digest), ..name })
}

fn name_in(history: &History, number: u64) -> Option<SnapshotName> {
    let (digest, made_s) = (history.position(number)?.digest, history.snapshot(number)?.time_s);
    Some(SnapshotName { number, digest: Some(digest.0), made_s })
}

/// What a lease on `name` keeps now: the latest revision of that snapshot, if it has one that can be read.
fn present_name(history: &History, name: SnapshotName) -> SnapshotName {
    let form = history.form_of(name.number).filter(|&form| form != name.number && is_in(history, name));
    form.and_then(|form| name_in(history, form))
        .map_or(name, |form| SnapshotName { made_s: name.made_s, ..form })
}

impl Ledger {
    pub(crate) fn snapshot_name(&self, number: u64) -> Option<SnapshotName> {
        name_in(&self.log.history(), number)
    }

    /// The leases that last beyond `time_s`, have come at least as far as `status`, and that no withdrawal outranks.
    fn leases_in(&self, state: &State, status: LeaseStatus, time_s: u64) -> Vec<Lease> {
        let history = self.log.history();
        let lasting = state.leases.iter().filter(|lease| lease.until_s > time_s && lease.status >= status);
        let mut is_whole = BTreeMap::new();
        let mut is_whole = |number| {
            *is_whole
                .entry(number)
                .or_insert_with(|| history.withdrawn_from(history.origin_of(number)).is_none())
        };
        lasting.filter(|lease| is_whole(lease.snapshot.number)).cloned().collect()
    }

    /// Those that are in force.
    pub(crate) fn leases(&self, status: LeaseStatus) -> Vec<Lease> {
        self.leases_in(&self.records().state(), status, self.records().seconded_time_s())
    }

    /// Whether this snapshot, which is no revision, is kept by its own number or by that of a revision.
    pub(super) fn is_leased(&self, origin: u64) -> bool {
        let (leases, history) = (self.leases(LeaseStatus::Granted), self.log.history());
        leases
            .iter()
            .any(|it| is_in(&history, it.snapshot) && history.origin_of(it.snapshot.number) == origin)
    }

    /// The numbers under which their snapshots can be read now.
    fn numbers_of(&self, leases: Vec<Lease>) -> BTreeSet<u64> {
        let history = self.log.history();
        let leases = leases.iter().filter(|lease| is_in(&history, lease.snapshot));
        let numbers = BTreeSet::from_iter(leases.map(|lease| lease.snapshot.number));
        numbers.into_iter().filter_map(|number| history.form_of(number)).collect()
    }

    /// The snapshots that this party answers for, and so has to keep sound.
    pub(crate) fn retained_numbers(&self) -> BTreeSet<u64> {
        self.numbers_of(self.leases(LeaseStatus::Granted))
    }

    pub(super) fn retained_timelines(&self) -> Vec<Dataset> {
        self.timelines_of(self.retained_numbers())
    }

    /// The snapshots that must not be deleted: a lease on them may be certified, or may not have expired.
    fn saved_numbers(&self, state: &State) -> BTreeSet<u64> {
        self.numbers_of(self.leases_in(state, LeaseStatus::Claimed, self.records().unanimous_time_s()))
    }

    /// The snapshots that may yet have to be made again, since some lease on them may be certified. None is a revision.
    pub(super) fn saved_origins(&self) -> BTreeSet<u64> {
        let leases =
            self.leases_in(&self.records().state(), LeaseStatus::Claimed, self.records().unanimous_time_s());
        let history = self.log.history();
        let known = leases.iter().filter(|lease| is_in(&history, lease.snapshot));
        known.map(|lease| history.origin_of(lease.snapshot.number)).collect()
    }

    /// The timelines of the saved snapshots, and of the snapshots on which a ticket's result may have to be computed again.
    pub(crate) fn saved_timelines(&self) -> Vec<Dataset> {
        self.timelines_of(&self.saved_numbers(&self.records().state()) | &self.ticketed_numbers())
    }

    pub(super) fn ticketed_timelines(&self) -> Vec<Dataset> {
        self.timelines_of(self.ticketed_numbers())
    }

    fn timelines_of(&self, numbers: impl IntoIterator<Item = u64>) -> Vec<Dataset> {
        let history = self.log.history();
        let whole = |number| history.snapshot(number).filter(|_| history.erasure_of(number).is_none());
        numbers
            .into_iter()
            .filter_map(whole)
            .flat_map(|snapshot| snapshot.readable().datasets.clone())
            .collect()
    }
}

/// Serves researchers' leases, and the snapshots under them.
pub(crate) struct Leases {
    pub(super) ledger: Arc<Ledger>,
    pub(super) repair: Arc<Repair>,
}

impl Leases {
    /// Everybody's leases, for a client.
    pub(crate) async fn list_leases(&self) -> Result<Vec<retention::Lease>, Failure> {
        self.ledger.await_caught_up().await?;
        let (leases, history) = (self.ledger.leases(LeaseStatus::Claimed), self.ledger.log.history());
        let listed = |Lease { researcher, snapshot, until_s, status, is_for_tables, .. }| {
            let snapshot = present_name(&history, snapshot);
            retention::Lease {
                snapshot: snapshot.number,
                digest: snapshot.digest.map(Digest),
                made_s: snapshot.made_s,
                researcher,
                until_s,
                is_granted: status == LeaseStatus::Granted,
                is_for_tables: Some(is_for_tables),
            }
        };
        Ok(leases.into_iter().map(listed).collect())
    }

    /// The numbers under which a researcher has leases on this snapshot, expired or not.
    pub(crate) async fn leased_as(&self, researcher: &str, number: u64) -> Result<Vec<u64>, Failure> {
        self.ledger.await_caught_up().await?;
        let (state, history) = (self.ledger.records().state(), self.ledger.log.history());
        let own =
            state.leases.iter().filter(|it| it.researcher == researcher && is_in(&history, it.snapshot));
        let numbers = BTreeSet::from_iter(own.map(|lease| lease.snapshot.number));
        Ok(numbers.into_iter().filter(|&it| history.origin_of(it) == history.origin_of(number)).collect())
    }

    /// Those of a researcher that may still save a snapshot.
    pub(crate) async fn table_leases(&self, researcher: &str) -> Result<Vec<TableLease>, Failure> {
        let records = self.ledger.records();
        records.await_caught_up().await?;
        let (state, time_s) = (records.state(), records.unanimous_time_s());
        let own = state
            .leases
            .iter()
            .filter(|it| it.is_for_tables && it.researcher == researcher && it.until_s > time_s);
        let listed = |it: &Lease| TableLease {
            id: it.id,
            number: it.snapshot.number,
            is_granted: it.status == LeaseStatus::Granted,
        };
        Ok(own.map(listed).collect())
    }

    pub(crate) async fn identify(&self, researcher: &str, number: u64) -> Result<Option<Identity>, Failure> {
        self.ledger.await_caught_up().await?;
        if self.ledger.snapshot_name(number).is_none() {
            self.ledger.level_with_peers().await?;
        }
        let (state, history) = (self.ledger.records().state(), self.ledger.log.history());
        let was_leased = state.ever_leased.iter().any(|(author, name)| {
            author == researcher
                && is_in(&history, *name)
                && history.origin_of(name.number) == history.origin_of(number)
        });
        let present_number = history.form_of(number).unwrap_or(number);
        Ok(history.position(number).map(|position| Identity {
            digest: position.digest,
            present_number,
            was_leased,
            is_erased: Some(history.erasure_of(number).is_some()),
        }))
    }

    /// What a researcher has to name to end their leases on a number, the granted ones first.
    pub(crate) async fn lease_ids(&self, researcher: &str, number: u64) -> Result<Vec<RecordId>, Failure> {
        self.ledger.records().await_caught_up().await?;
        let mut leases = self.ledger.records().state().leases.clone();
        leases.retain(|lease| {
            lease.researcher == researcher && lease.snapshot.number == number && !lease.is_for_tables
        });
        leases.sort_by_key(|lease| (lease.status, lease.until_s));
        Ok(leases.iter().rev().map(|lease| lease.id).collect())
    }

    /// What a researcher needs to propose a lease on this snapshot, if it can be kept.
    pub(crate) async fn lease_terms(self: &Arc<Self>, number: u64) -> Result<LeaseTerms, Failure> {
        self.pin_to_keep(number).await?;
        let snapshot = self.ledger.snapshot_name(number);
        let snapshot = snapshot.ok_or_else(|| Failure::Refused("nothing has been uploaded yet".into()))?;
        let most_days = Some(self.ledger.parts.retention.snapshot_days);
        Ok(LeaseTerms { snapshot, time_s: self.ledger.clock_s(), most_days })
    }

    /// Votes for a researcher's `proposal` to keep `snapshot` until `until_s`, within this party's limits.
    pub(crate) async fn vote_for_lease(
        self: &Arc<Self>,
        proposal: Authorized,
        researcher: &str,
        snapshot: SnapshotName,
        until_s: u64,
    ) -> Result<SignedVote, Failure> {
        // The pin outlasts the vote, so there is no moment at which neither protects the snapshot.
        let _pinned = self.pin_to_keep(snapshot.number).await?;
        if self.ledger.snapshot_name(snapshot.number) != Some(snapshot) {
            return Err(Failure::Unavailable(format!("it has another snapshot {}", snapshot.number)));
        }
        let most = self.ledger.parts.retention.snapshot_days;
        // To the nearest day, since the clocks differ.
        if until_s.saturating_sub(self.ledger.records().latest_time_s()) > u64::from(most) * DAY_S + DAY_S / 2
        {
            return Err(Failure::Refused(format!("a snapshot is kept for at most {most} days at a time")));
        }
        let free_bytes = self.ledger.parts.jobs.scratch().free_bytes().await;
        let named = match &proposal.record().body {
            Body::Keep { replaces, .. } => replaces.clone(),
            _ => Vec::new(),
        };
        let check = |state: &State| {
            self.check_own_limit(state, researcher, snapshot.number, &named)?;
            self.check_party_limit(state, snapshot.number)?;
            self.check_room_in_store(state, snapshot.number, free_bytes)
        };
        self.ledger.records().vote(proposal, check).await
    }

    /// Each kept snapshot costs a copy of the timelines that have changed since. A second lease on it costs nothing.
    fn check_party_limit(&self, state: &State, number: u64) -> Result<(), Failure> {
        let limits = &self.ledger.parts.retention;
        let others = self.ledger.saved_numbers(state).into_iter().filter(|&it| it != number).count();
        if limits.snapshots.is_some_and(|most| others >= most) {
            return Err(Failure::Refused(format!(
                "{others} snapshots are kept, which is the most; use one of those"
            )));
        }
        Ok(())
    }

    /// A ticket's snapshot takes room in the store, but counts against no number of snapshots.
    pub(crate) async fn check_room_for_ticket(&self, number: u64) -> Result<(), Failure> {
        if !self.ledger.retains_any() {
            return Ok(());
        }
        let free_bytes = self.ledger.parts.jobs.scratch().free_bytes().await;
        self.check_room_in_store(&self.ledger.records().state(), number, free_bytes)
    }

    fn check_room_in_store(
        &self,
        state: &State,
        number: u64,
        free_bytes: Option<u64>,
    ) -> Result<(), Failure> {
        let limits = &self.ledger.parts.retention;
        let (leased, ticketed) = (self.ledger.saved_numbers(state), self.ledger.ticketed_numbers());
        let mut saved = &leased | &ticketed;
        let is_saved = saved.remove(&number);
        let in_the_way = String::from_iter(saved.iter().map(|it| {
            format!("; snapshot {it} has a {}", if leased.contains(it) { "lease" } else { "detached query" })
        }));
        let timelines = self.ledger.timelines_of(saved.into_iter().chain([number]));
        let distinct = timelines.iter().enumerate().filter(|&(at, it)| !timelines[..at].contains(it));
        let mib = distinct.map(|(_, timeline)| least_bytes(timeline)).sum::<u64>().div_ceil(MIB).max(1);
        let takes = format!("with this one, the kept snapshots take {mib} MiB");
        match (limits.snapshots_mib, free_bytes.map(|bytes| bytes / MIB)) {
            _ if is_saved => Ok(()),
            (Some(most), _) if mib > most => Err(Failure::Refused(format!(
                "{takes}, and {most} is the most{in_the_way}; use one that is kept already"
            ))),
            (None, Some(free)) if mib > free => {
                Err(Failure::Unavailable(format!("{takes}, and its store has only {free} free{in_the_way}")))
            }
            _ => Ok(()),
        }
    }

    /// A snapshot counts once, however many leases the researcher has on it and on its revisions.
    ///
    /// The new lease, which has `named` some ids, or a standing one may ask that another not count: one whose table is being
    /// replaced, or that an earlier release has left. That can at most double the limit.
    fn check_own_limit(
        &self,
        state: &State,
        researcher: &str,
        number: u64,
        named: &[RecordId],
    ) -> Result<(), Failure> {
        let mut leases =
            self.ledger.leases_in(state, LeaseStatus::Voted, self.ledger.records().seconded_time_s());
        leases.retain(|it| it.researcher == researcher);
        let history = self.ledger.log.history();
        let origin_of =
            |name| if is_in(&history, name) { history.origin_of(name.number) } else { name.number };
        let is_new =
            leases.extract_if(.., |it| origin_of(it.snapshot) == history.origin_of(number)).count() == 0;
        let named = BTreeSet::from_iter(leases.iter().flat_map(|it| &it.named).chain(named));
        let (mut own, mut counted) = (BTreeMap::<_, (u64, BTreeSet<_>)>::new(), BTreeSet::new());
        for &Lease { id, snapshot, is_for_tables, .. } in &leases {
            let (shown, reasons) = own.entry(origin_of(snapshot)).or_default();
            *shown = present_name(&history, snapshot).number;
            reasons.insert(if is_for_tables { "for saved tables" } else { "by `snapshots keep`" });
            counted.extend((!named.contains(&id.uncounted())).then(|| origin_of(snapshot)));
        }
        let most = self.ledger.parts.retention.snapshots_each;
        if counted.len() < most && own.len() < most.saturating_mul(2) {
            return Ok(());
        }
        let count = own.len() + usize::from(!is_new);
        let named = own.into_values().map(|(number, reasons)| {
            format!("; snapshot {number} is kept {}", Vec::from_iter(reasons).join(" and "))
        });
        Err(Failure::Refused(format!(
            "you keep {count} snapshots, which is the most{}; release one first",
            String::from_iter(named)
        )))
    }

    /// A snapshot that only empty entries have followed is as good as the newest. And one whose files a lease has saved
    /// can be kept, though that lease has no certificate.
    async fn pin_to_keep(self: &Arc<Self>, number: u64) -> Result<Pinned, Failure> {
        let newest = self.ledger.pin_newest().await?;
        let refusal = match self.pin_retained(number).await {
            Err(refusal @ Failure::Refused(_)) => refusal,
            Ok(_pinned) if self.is_lost(number).await? => {
                return Err(Failure::Unavailable(format!(
                    "both holders of a share of snapshot {number} have lost it; see `trefoil status`"
                )));
            }
            pinned => return pinned,
        };
        let timelines = self.ledger.timelines_of([number]);
        let is_saved = || {
            timelines == newest.manifest.datasets
                || self.ledger.saved_numbers(&self.ledger.records().state()).contains(&number)
        };
        if !is_saved() || timelines.is_empty() || self.why_dropped(number).is_some() {
            return Err(refusal);
        }
        let pinned = self.ledger.for_own_work(self.ledger.pin_named(number)?);
        let is_whole = is_saved()
            && !self.has_deleted(&timelines).await?
            && self.repair.restore(&timelines).await.unwrap_or(false);
        if is_whole { Ok(pinned) } else { Err(refusal) }
    }

    /// Whether a share of this snapshot is missing or known to be damaged, and its other holder cannot lend it.
    async fn is_lost(self: &Arc<Self>, number: u64) -> Result<bool, Failure> {
        let timelines = self.ledger.timelines_of([number]);
        Ok(!self.repair.restore(&timelines).await? || self.repair.has_still_lost(&timelines).await)
    }

    /// Fetches what this party lacks of a ticket's snapshot, unless the parties have deleted that.
    pub(crate) async fn repair_for_ticket(self: &Arc<Self>, number: u64) -> Result<(), Failure> {
        self.ledger.await_caught_up().await?;
        let timelines = self.ledger.timelines_of([number]);
        match self.has_deleted(&timelines).await? {
            true => self.repair.give_up(self.ledger.missing(&timelines).await?),
            false => self.repair.restore_what_is_left(&timelines).await?,
        }
        Ok(())
    }

    /// Whether nothing is left of a folder of these timelines, here and at another party. Otherwise it can be repaired.
    async fn has_deleted(self: &Arc<Self>, timelines: &[Dataset]) -> Result<bool, Failure> {
        let missing: HashSet<_> = self.ledger.missing(timelines).await?.into_iter().collect();
        let objects = timelines.iter().flat_map(|timeline| timeline.objects_of_party(self.ledger.party));
        let left =
            BTreeSet::from_iter(objects.filter(|(_, id)| !missing.contains(id)).map(|(_, id)| id.folder));
        let gone = missing.into_iter().filter(|id| !left.contains(&id.folder));
        // One object of each share tells a folder that was lost here from one that the parties have deleted.
        for id in BTreeMap::from_iter(gone.map(|id| ((id.folder, id.share), id))).into_values() {
            if self.repair.borrow(self.repair.other_holder(&id)?, id).await?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Pins the snapshot with this number, if it is kept or is the newest.
    pub async fn pin_retained(self: &Arc<Self>, number: u64) -> Result<Pinned, Failure> {
        let newest = self.ledger.pin_newest().await?;
        if newest.position.number < number {
            self.ledger.level_with_peers().await?;
        }
        if let Some(why) = self.why_dropped(number) {
            return Err(Failure::Refused(why));
        }
        let (head, latest, origin, is_erased) = {
            let history = self.ledger.log.history();
            let head = history.head().number;
            (
                head,
                history.without_revisions(head),
                history.origin_of(number),
                history.erasure_of(number).is_some(),
            )
        };
        let withdrawn = self.ledger.log.history().withdrawn_from(origin).cloned();
        let is_new = number >= newest.position.number && origin == number;
        let refusal = match withdrawn {
            Some(batch) => format!("snapshot {number} is erased: it had {batch}, which was withdrawn"),
            None if is_erased || origin != number && self.needs_successor(number).await? => {
                let failure = self.why_revised(number);
                if matches!(failure, Failure::Unavailable(_)) {
                    // If it does not get through, the next query asks again.
                    _ = self.ledger.ask::<()>(PROPOSER, &Request::Revise(origin)).await;
                }
                return Err(failure);
            }
            None if number > head => format!("there is no snapshot {number}; the newest is {latest}"),
            None if number != latest && self.repair.is_lost_for_good(number).await? => why_lost(number),
            None if is_new || self.ledger.retained_numbers().contains(&number) => {
                return self.ledger.pin_named(number);
            }
            // Its successor may have come into the log since the first look.
            None if origin != number && self.needs_successor(number).await? => {
                return Err(self.why_revised(number));
            }
            None if self.ledger.saved_numbers(&self.ledger.records().state()).contains(&number) => format!(
                "snapshot {number} is not kept, but its files are still there; `trefoil snapshots keep {number}` renews it"
            ),
            None => format!("snapshot {number} is not kept; `trefoil snapshots list` shows those that are"),
        };
        Err(Failure::Refused(refusal))
    }

    /// Whether this revision of a kept snapshot has given way to another, or has to.
    async fn needs_successor(&self, revision: u64) -> Result<bool, Failure> {
        let (origin, is_outdated) = {
            let history = self.ledger.log.history();
            (history.origin_of(revision), history.form_of(revision) != Some(revision))
        };
        Ok(self.ledger.is_leased(origin)
            && (is_outdated
                || self.ledger.has_later_schema(revision)
                || self.repair.is_lost_for_good(revision).await?))
    }

    /// What a researcher is told of such a revision, or of a snapshot that is erased though it had no batch that is withdrawn.
    fn why_revised(&self, number: u64) -> Failure {
        let (origin, form, is_erased) = {
            let history = self.ledger.log.history();
            (history.origin_of(number), history.form_of(number), history.erasure_of(number).is_some())
        };
        let why = match is_erased {
            true => format!("snapshot {number} is erased: it had patients who have withdrawn"),
            false => format!(
                "snapshot {number}, which was made when patients left snapshot {origin}, has lost shares or the wrong schema"
            ),
        };
        match form.filter(|&form| form != number) {
            _ if !self.ledger.is_leased(origin) => Failure::Refused(why),
            Some(new) => Failure::Refused(format!("{why}. It lives on without them as snapshot {new}")),
            None if let Some(lost) = self.repair.superseded_loss_in(origin) => Failure::Refused(format!(
                "{why}. It cannot be made again, since the shares of {lost} are lost, unless a store is restored"
            )),
            None => Failure::Unavailable(format!(
                "{why}. A query on it has it made again without them, and is then told the new number"
            )),
        }
    }

    /// Why this number must not be read, if it was kept for a snapshot that the log no longer has. This party must have
    /// caught up.
    fn why_dropped(&self, number: u64) -> Option<String> {
        let (leases, history) = (self.ledger.leases(LeaseStatus::Granted), self.ledger.log.history());
        leases.iter().any(|it| it.snapshot.number == number && !is_in(&history, it.snapshot)).then(|| {
            format!(
                "the snapshot {number} that was kept is lost: the log has gone back. No other is read or kept by that \
                 number until its holds are released"
            )
        })
    }

    /// The kept snapshots that cannot be read here, each with the reason.
    pub async fn unreadable_snapshots(self: &Arc<Self>) -> Vec<(u64, String)> {
        let (mut unreadable, leases) = (Vec::new(), self.ledger.leases(LeaseStatus::Granted));
        if self.ledger.is_caught_up() {
            for number in BTreeSet::from_iter(leases.iter().map(|lease| lease.snapshot.number)) {
                if self.ledger.log.history().erasure_of(number).is_some() {
                    unreadable.push((number, self.why_revised(number).to_string()));
                    continue;
                }
                let lost = match self.repair.is_lost_for_good(number).await {
                    Ok(is_lost) => is_lost.then(|| why_lost(number)),
                    Err(failure) => Some(failure.to_string()),
                };
                unreadable.extend(self.why_dropped(number).or(lost).map(|why| (number, why)));
            }
        }
        unreadable
    }
}

fn why_lost(number: u64) -> String {
    format!("snapshot {number} is lost: both holders of a share have lost it, and only a backup has it")
}
