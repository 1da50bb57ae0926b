//! The party that says when: it has each batch checked, gathers those that come close together into
//! one merge, and leads the commit.

mod tries;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use trefoil_node::monitor::metrics::{EVENTS, count};
use trefoil_protocol::query::MAX_OUTAGE;
use trefoil_store::upload::{Failure, Reply, Wait};
use trefoil_store::{Change, Digest, Position, SchemaId, encode};
use trefoil_wire::{PARTIES, random_bytes, stretched};

pub(super) use self::tries::Ending;
use self::tries::TRIES;
use self::window::is_list;
use super::erasure::Erasure;
use super::intake::{PendingChange, PendingChanges, Stage, Waiting};
use super::merge::{Commit, MergeCommand};
use super::pacing::{LONGEST_GATHERING, Ready};
use super::parties::Request;
use super::sources::Lost;
use super::{POLL, Pinned, seconds};
use crate::audit::DAY_S;

/// An upload whose hospital has been silent for this long is not waited for.
const SILENCE: Duration = Duration::from_secs(5);
/// No further batch is gathered once their descriptions take this much, so that all three parties will sign the entry.
pub(super) const BATCH_BYTES_PER_MERGE: usize = 1 << 20;
/// So that an upload's merge makes one part at most.
const PENDING_CHANGES_PER_MERGE: usize = trefoil_ingest::BATCHES_PER_JOB;
/// A withdrawal takes only a name there, and those of lost batches have to go together.
const WITHDRAWALS_PER_MERGE: usize = 1024;
/// After a change of the schema has been given up, the next try waits this long, and lets uploads go first.
const SCHEMA_RETRY_PAUSE: Duration = Duration::from_secs(10);
/// A merge anew waits this long at most for the changes that are being checked.
const LONGEST_WAIT_FOR_CHECKS: Duration = Duration::from_secs(10);

/// A hospital whose changes have had so many merges for one number called off lets the others go first. One or two may be
/// the fault of a party.
const MAX_CALLED_OFF: u32 = 3;

/// By hospital: how many merges for the next number were called off since some party lacked a change of theirs.
type CalledOff = BTreeMap<u32, u32>;

/// A change that has passed at all three parties, with the time of that.
type Admitted = (Instant, Digest, PendingChange);

impl Commit {
    /// Makes one snapshot after another, for as long as hospitals or the network file ask for any.
    pub(super) async fn propose_snapshots(self: &Arc<Self>) -> Infallible {
        let (mut interrupted, mut schema_failed_at) = (self.ledger.interrupted_orders().await, None);
        let (mut spoiled, mut head_since) = (0, (self.ledger.next_number(), Instant::now()));
        let mut called_off = CalledOff::new();
        loop {
            self.remerge_if_in_blocks();
            if let Err(failure) = self.remerge_if_lists_are_doubtful().await {
                tracing::warn!(%failure, "cannot tell whether the lists must be applied again");
            }
            if head_since.0 != self.ledger.next_number() {
                head_since = (self.ledger.next_number(), Instant::now());
                called_off.clear();
            }
            let format = self.ledger.parts.finalized_format.now();
            let order = match interrupted.pop() {
                Some(order) => order,
                None => match self.next_order(schema_failed_at, head_since.1, &called_off).await {
                    Some(order) => order,
                    None => continue,
                },
            };
            if order.revises().is_some() {
                self.revising.begin(order);
                continue;
            }
            let (began, is_empty) = (Instant::now(), order.is_empty(&self.ledger.newest_known().manifest));
            self.pacing.lock().note_begun(order.pending_changes.clone());
            let ending = self.see_through(&mut order.clone(), is_empty, format).await;
            self.pacing.lock().note_ended(Instant::now());
            match ending {
                Ok(Ending::Done) if is_empty => {
                    self.ledger.empty_entries.note_made(seconds(self.ledger.parts.timers.grace_s));
                    tracing::info!(snapshot = order.parent.number + 1, "made an empty entry, to free shares");
                    tokio::spawn(self.clone().tell_followers());
                }
                Ok(Ending::Done) => {
                    spoiled = 0;
                    order.erasure.as_ref().inspect(|_| self.erasures.note_success());
                    self.announce(&order, began);
                }
                Ok(Ending::Postponed) => self.call_off(order).await,
                Ok(Ending::Forgotten(hospitals)) => {
                    hospitals.into_iter().for_each(|hospital| *called_off.entry(hospital).or_default() += 1);
                    self.call_off(order).await;
                }
                Ok(Ending::Spoiled(failure)) if spoiled + 1 < TRIES => {
                    tracing::warn!(%failure, "a merge is called off, and another is begun");
                    spoiled += 1;
                    self.call_off(order).await;
                }
                Err(failure) if is_empty => {
                    self.give_up(order, failure).await;
                    self.ledger.empty_entries.note_failed();
                }
                Ok(Ending::Spoiled(failure)) | Err(failure) => {
                    spoiled = 0;
                    self.remerges.note_ending(&order, Err(failure.clone()));
                    if let Some(erasure) = &order.erasure {
                        self.erasures.note_failure();
                        if matches!(erasure, Erasure::Revised(_)) {
                            self.revising.give_up();
                        }
                    } else if order.pending_changes.is_empty() && !order.anew {
                        schema_failed_at = Some(Instant::now());
                        self.ledger.parts.schemas.note_failure(Some(failure.clone()));
                    }
                    self.give_up(order, failure).await;
                }
            }
        }
    }

    fn announce(self: &Arc<Self>, order: &MergeCommand, began: Instant) {
        count(&EVENTS.merges, "made");
        self.remerges.note_ending(order, Ok(()));
        let (snapshot, pending_changes) =
            (self.ledger.log.history().head().number, order.pending_changes.len());
        tracing::info!(snapshot, pending_changes, seconds = began.elapsed().as_secs_f32(), "made a snapshot");
        tokio::spawn(self.clone().tell_followers());
    }

    /// Only a hint, in the order of the chain: the followers also ask every second.
    async fn tell_followers(self: Arc<Self>) {
        for follower in self.ledger.peers() {
            _ = self.ledger.ask::<()>(follower, &Request::Learn).await;
        }
    }

    /// Waits for the next merge to be due. A change of the schema gets a merge of its own, so that no upload fails
    /// with it. `None` if a later format is finalized meanwhile, which changes the layouts.
    async fn next_order(
        self: &Arc<Self>,
        schema_failed_at: Option<Instant>,
        head_since: Instant,
        called_off: &CalledOff,
    ) -> Option<MergeCommand> {
        let (parent, stored_schema, next_version, targets) = loop {
            let (position, Pinned { manifest, .. }) = (self.ledger.head(), self.ledger.newest_known());
            match self.ledger.targets_after(&manifest).await {
                Ok(targets) => break (position, manifest.schema, targets.wanted(&manifest.sizes), targets),
                Err(failure) => tracing::error!(%failure, "nothing can be merged"),
            }
            sleep(POLL).await;
        };
        let gathered = async {
            if next_version.is_some() {
                // Time for the parties to say that they agree, or a stream of uploads could put the change off for ever.
                sleep(POLL).await;
            }
            self.gather(called_off).await
        };
        let do_hospitals_wait = || {
            let admitted = admitted(&self.ledger.intake.subscribe().borrow());
            admitted
                .iter()
                .any(|(_, digest, _)| !matches!(self.pacing.lock().wait_of(digest), Wait::Window(_)))
        };
        let (pending_changes, schema, anew) = tokio::select! {
            biased;
            () = self.ledger.parts.finalized_format.await_after(targets.finalized) => return None,
            () = self.ledger.empty_entries.await_due(parent.number + 1) => (Vec::new(), stored_schema, false),
            () = self.remerges.await_request() => (Vec::new(), targets.unchanged.id, true),
            schema = self.await_agreement_on(next_version, schema_failed_at, head_since) => (Vec::new(), schema, false),
            erasure = self.await_erasure(do_hospitals_wait) => {
                return Some(MergeCommand { erasure: Some(erasure), ..self.new_order(parent, stored_schema) });
            }
            pending_changes = gathered => {
                let is_resent = |it| matches!(self.ledger.intake.look_up(it), Some((PendingChange::Resend { .. }, _)));
                let schema = if pending_changes.iter().any(is_resent) { stored_schema } else { targets.unchanged.id };
                (pending_changes, schema, false)
            }
        };
        let pending_changes = if anew { self.taken_along(called_off).await } else { pending_changes };
        // The timelines may be waiting for just that withdrawal, of a batch that is lost too.
        let withdraws = |it| {
            self.ledger
                .intake
                .look_up(it)
                .is_some_and(|(it, _)| !it.taken_out(&self.ledger.log.history()).is_empty())
        };
        let anew =
            anew || pending_changes.iter().any(withdraws) && self.is_lost_anywhere(parent.number).await;
        Some(MergeCommand { pending_changes, anew, ..self.new_order(parent, schema) })
    }

    fn new_order(&self, parent: Position, schema: SchemaId) -> MergeCommand {
        MergeCommand {
            parent,
            schema,
            nonce: random_number(),
            ordered_s: self.ledger.clock_s(),
            ..Default::default()
        }
    }

    /// The uploads and withdrawals that go with a merge anew, so that no number of those can keep them waiting.
    async fn taken_along(self: &Arc<Self>, called_off: &CalledOff) -> Vec<Digest> {
        let deadline = Instant::now() + LONGEST_WAIT_FOR_CHECKS;
        while is_checking(&self.ledger.intake.subscribe().borrow()) && Instant::now() < deadline {
            sleep(POLL / 10).await;
        }
        let mut ready = admitted(&self.ledger.intake.subscribe().borrow());
        ready.retain(|(.., pending)| {
            !matches!(pending, PendingChange::Resend { .. }) && !gives_way(pending, called_off)
        });
        self.next_entry(&self.mergeable(ready).await).await
    }

    /// As many of the `mergeable` changes as one entry takes. Hospitals are served as their changes were admitted, and
    /// each one's changes as it sent them.
    async fn next_entry(self: &Arc<Self>, mergeable: &[Admitted]) -> Vec<Digest> {
        let by_digest = BTreeMap::from_iter(mergeable.iter().map(|(_, digest, pending)| (*digest, pending)));
        let mut due = self.ledger.due_among(by_digest.keys().copied());
        // If the schemas cannot be read, the merge says so.
        let waiting = self.behind_a_verdict(due.clone()).await.unwrap_or_default();
        due.retain(|digest| !waiting.contains(digest));
        let in_turn = mergeable.iter().filter_map(|(.., admitted)| {
            let next = due.iter().position(|it| by_digest[it].name().hospital == admitted.name().hospital)?;
            let digest = due.remove(next);
            Some((digest, by_digest[&digest]))
        });
        self.ledger.due_among(for_one_entry(in_turn))
    }

    /// Whether the newest entry has done nothing that a hospital has asked for. Those that wait then go next, so that they
    /// do not wait for a rewrite, a change of the schema and a revision in a row.
    pub(super) fn has_passed_hospitals_over(&self) -> bool {
        let history = self.ledger.log.history();
        let newest = history.snapshot(history.head().number);
        newest.is_some_and(|it| it.change == Change::default() || it.change.is_upkeep())
    }

    async fn is_hospitals_turn(self: &Arc<Self>) -> bool {
        let (ready, is_checking) = {
            let pending_changes = self.ledger.intake.subscribe();
            let pending_changes = pending_changes.borrow();
            (admitted(&pending_changes), is_checking(&pending_changes))
        };
        self.has_passed_hospitals_over() && (is_checking || !self.mergeable(ready).await.is_empty())
    }

    /// Waits until both other parties' network files ask for the `next` version too, which may be never.
    async fn await_agreement_on(
        self: &Arc<Self>,
        next: Option<SchemaId>,
        failed_at: Option<Instant>,
        head_since: Instant,
    ) -> SchemaId {
        let Some(next) = next else { return std::future::pending().await };
        loop {
            // Only what is ready to be merged goes first, and only for as long as gathering it can take.
            let is_ready = !admitted(&self.ledger.intake.subscribe().borrow()).is_empty();
            let pause = SCHEMA_RETRY_PAUSE + if is_ready { LONGEST_GATHERING } else { Duration::ZERO };
            let is_due = failed_at.is_none_or(|at| at.elapsed() > pause);
            let gives_way = head_since.elapsed() < LONGEST_GATHERING && self.is_hospitals_turn().await;
            if is_due && !gives_way {
                let asking = self.ledger.peers().map(|peer| self.ledger.ask(peer, &Request::WantedSchema));
                if join_all(asking).await.iter().all(|wanted| *wanted == Ok(Some(next))) {
                    tracing::info!("all three parties ask for {next}, so the data is brought to it");
                    self.ledger.parts.schemas.note_failure(None);
                    return next;
                }
            }
            sleep(POLL / 2).await;
        }
    }

    /// Waits until there is something to merge, and nothing more is about to come.
    async fn gather(self: &Arc<Self>, called_off: &CalledOff) -> Vec<Digest> {
        let mut pending_changes = self.ledger.intake.subscribe();
        self.pacing.lock().forget_outages();
        loop {
            let (all, is_more_under_way, are_more_lists_under_way) = {
                let pending_changes = pending_changes.borrow_and_update();
                let is_announced =
                    pending_changes.announced.values().any(|heard| heard.elapsed() < stretched(SILENCE));
                let is_more_under_way = is_announced || under_way(&pending_changes).next().is_some();
                (admitted(&pending_changes), is_more_under_way, under_way(&pending_changes).any(is_list))
            };
            let withdrawing = self.ledger.withdrawing_among(all.iter().map(|(.., pending)| pending));
            let admitted = self.mergeable_first(all.clone(), called_off).await;
            let (mut chosen, network) = (self.next_entry(&admitted).await, self.ledger.endpoint().network());
            let changes = || admitted.iter().map(|(.., pending)| pending);
            // Of two contents under one name an entry takes one, and is no fuller for the other.
            let has_room = chosen.len() == BTreeSet::from_iter(changes().map(PendingChange::name)).len();
            let senders =
                BTreeSet::from_iter(changes().filter(|it| !is_list(it)).map(|it| it.name().hospital));
            let could_gain = has_room
                && changes().all(|it| matches!(it, PendingChange::Add(_)))
                && changes().all(|it| it.refresh().is_none() || !withdrawing.contains(&it.name().hospital))
                && senders.len() < network.hospitals.len();
            let mut ready = Ready {
                arrivals: admitted.iter().map(|(since, ..)| *since).collect(),
                rows: changes().map(PendingChange::rows).sum(),
                stored_rows: self.ledger.newest_known().manifest.rows(),
                is_more_under_way,
                may_linger: could_gain && !changes().any(is_list),
                are_more_late: self.are_more_late(changes().map(|it| it.name().hospital).collect()),
            };
            let window = network.upload_window.filter(|it| could_gain && it.is_open(self.ledger.clock_s()));
            if window.is_some() {
                let urgent =
                    self.urgent(all.into_iter().filter(|it| !gives_way(&it.2, called_off)).collect()).await;
                chosen = self.next_entry(&urgent).await;
                ready = Ready {
                    arrivals: urgent.iter().map(|(since, ..)| *since).collect(),
                    rows: urgent.iter().map(|(.., pending)| pending.rows()).sum(),
                    is_more_under_way: are_more_lists_under_way,
                    may_linger: false,
                    ..ready
                };
            }
            let is_outage = self.is_outage();
            let delay = {
                let mut pacing = self.pacing.lock();
                match is_outage {
                    Some(is_outage) => pacing.note_look(Instant::now(), is_outage),
                    None => pacing.forget_outages(),
                }
                pacing.note_waiting(window.map_or(Wait::OtherUploads, Wait::Window), chosen.clone());
                if chosen.is_empty() { Some(POLL) } else { pacing.delay(&ready, Instant::now()) }
            };
            let Some(delay) = delay else { break chosen };
            let _ = timeout(delay.min(POLL), pending_changes.changed()).await;
        }
    }

    /// Whether uploads cannot get through just now. `None` if no hospital waits.
    fn is_outage(&self) -> Option<bool> {
        let (waiting, is_announced) = {
            let pending_changes = self.ledger.intake.subscribe();
            let PendingChanges { waiting, announced, .. } = &*pending_changes.borrow();
            let is_awaited = |it: &&Waiting| {
                matches!(it.stage, Stage::Admitted(_))
                    || it.touched.elapsed() < MAX_OUTAGE && !matches!(it.stage, Stage::Failed(_))
            };
            let waiting =
                waiting.values().filter(is_awaited).map(|it| (it.pending.clone(), it.awaits_its_hospital()));
            (Vec::from_iter(waiting), !announced.is_empty())
        };
        let unsettled =
            waiting.iter().filter(|(pending, _)| !pending.is_settled_in(&self.ledger.log.history()));
        let is_inherited =
            unsettled.map(|&(_, is_inherited)| is_inherited).max().or(is_announced.then_some(false))?;
        Some(is_inherited || !self.ledger.parts.jobs.status().ready)
    }

    /// Whether tonight has had a merge, and a hospital is missing that sent something last night and is not `present`.
    fn are_more_late(&self, present: BTreeSet<u32>) -> bool {
        let (history, now_s) = (self.ledger.log.history(), self.ledger.clock_s());
        let age_s = |hospital| {
            Some(now_s.saturating_sub(history.snapshot(history.last_change_by(hospital).number)?.time_s))
        };
        let ages_s = Vec::from_iter(history.hospitals().filter(|it| !present.contains(it)).filter_map(age_s));
        ages_s.iter().any(|&age_s| age_s < DAY_S / 2)
            && ages_s.iter().any(|age_s| (DAY_S / 2..DAY_S * 3 / 2).contains(age_s))
    }

    /// What a hospital is told of a change that is not settled yet.
    pub(super) fn report_wait(&self, change: &Digest) -> Reply {
        match self.ledger.intake.look_up(change) {
            Some((_, Stage::Admitted(_))) => Reply::Waiting(self.pacing.lock().wait_of(change)),
            _ => Reply::Noted,
        }
    }

    /// Those that can go into the next entry, without the ones that give way if there are others.
    async fn mergeable_first(
        self: &Arc<Self>,
        admitted: Vec<Admitted>,
        called_off: &CalledOff,
    ) -> Vec<Admitted> {
        let others = Vec::from_iter(admitted.iter().filter(|it| !gives_way(&it.2, called_off)).cloned());
        if others.len() < admitted.len() {
            let others = self.mergeable(others).await;
            if !others.is_empty() {
                return others;
            }
        }
        self.mergeable(admitted).await
    }

    /// Those of the admitted changes that can go into the next entry. The others stay pending.
    async fn mergeable(self: &Arc<Self>, mut admitted: Vec<Admitted>) -> Vec<Admitted> {
        let retain_due = |admitted: &mut Vec<Admitted>| {
            let due = BTreeSet::from_iter(self.ledger.due_among(admitted.iter().map(|it| it.1)));
            admitted.retain(|(_, digest, _)| {
                due.contains(digest) || self.ledger.intake.look_up(digest).is_none()
            });
        };
        admitted.retain(|(.., pending)| !pending.is_settled_in(&self.ledger.log.history()));
        retain_due(&mut admitted);
        let is_resent =
            |(.., pending): &(_, _, PendingChange)| matches!(pending, PendingChange::Resend { .. });
        if admitted.iter().any(is_resent) {
            // Their entry reads no timeline, so it can be made whatever else is lost.
            admitted.retain(is_resent);
        } else {
            let deferred = self.beside_a_refresh(admitted.iter().map(|it| it.1)).await;
            admitted.retain(|(_, digest, _)| !deferred.contains(digest));
            let blocked = self.blocked(&Vec::from_iter(admitted.iter().map(|it| it.2.clone()))).await;
            admitted.retain(|(_, digest, _)| !blocked.contains(digest));
            retain_due(&mut admitted);
        }
        admitted
    }

    /// Those of these changes whose merge may have to read a batch that is lost.
    async fn blocked(self: &Arc<Self>, changes: &[PendingChange]) -> BTreeSet<Digest> {
        let mut blocked = BTreeSet::new();
        if changes.is_empty() {
            return blocked;
        }
        let batches = self.repair.batches_lost_anywhere().await;
        let timelines = !batches.is_empty() && self.is_lost_anywhere(self.ledger.head().number).await;
        let withdrawn = changes.iter().flat_map(|it| it.taken_out(&self.ledger.log.history())).collect();
        let lost = Lost { batches, timelines };
        for change in changes {
            if !self.ledger.lost_sources_of(change, &withdrawn, &lost).await.is_empty() {
                blocked.insert(change.digest());
            }
        }
        blocked
    }

    async fn give_up(self: &Arc<Self>, order: MergeCommand, failure: Failure) {
        tracing::error!(%failure, "gave up a merge");
        count(&EVENTS.merges, "given_up");
        // Whatever a party said, the batches are not at fault.
        let failure = match failure {
            Failure::Refused(why) => Failure::Unavailable(why),
            other => other,
        };
        for digest in &order.pending_changes {
            // An upload's own merge reads no other raw batch, so it may well succeed.
            let has_own_merge = order.anew
                && matches!(failure, Failure::Unavailable(_))
                && matches!(self.ledger.intake.look_up(digest), Some((PendingChange::Add(_), _)));
            if !has_own_merge {
                self.ledger.intake.fail(digest, failure.clone());
            }
        }
        self.call_off(order).await;
    }

    pub(super) async fn call_off(self: &Arc<Self>, order: MergeCommand) {
        self.ledger.empty_entries.allow_at_once();
        let request = Request::Abandon(order);
        join_all((0..PARTIES).map(|party| self.ledger.ask::<()>(party, &request))).await;
    }
}

fn gives_way(pending: &PendingChange, called_off: &CalledOff) -> bool {
    called_off.get(&pending.name().hospital).is_some_and(|&count| count >= MAX_CALLED_OFF)
}

/// The pending changes that have passed at all three parties, oldest first.
fn admitted(pending_changes: &PendingChanges) -> Vec<Admitted> {
    let admitted = pending_changes.waiting.iter().filter_map(|(digest, waiting)| match waiting.stage {
        Stage::Admitted(since) => Some((since, *digest, waiting.pending.clone())),
        _ => None,
    });
    let mut admitted: Vec<_> = admitted.collect();
    admitted.sort_by_key(|(since, ..)| *since);
    admitted
}

/// As many of them as one entry takes, and one for each name.
fn for_one_entry<'a>(admitted: impl Iterator<Item = (Digest, &'a PendingChange)>) -> Vec<Digest> {
    let (mut by_name, mut names, mut bytes) = (BTreeMap::new(), BTreeSet::new(), 0);
    for (digest, pending) in admitted {
        let most = if pending.batch().is_some() { PENDING_CHANGES_PER_MERGE } else { WITHDRAWALS_PER_MERGE };
        if by_name.len() < most && (pending.batch().is_none() || bytes < BATCH_BYTES_PER_MERGE) {
            bytes += encode(&pending).len();
            if names.is_disjoint(&pending.names()) {
                names.extend(pending.names());
                by_name.insert(pending.name().clone(), digest);
            }
        }
    }
    by_name.into_values().collect()
}

/// Whether a hospital waits for a change that has arrived here, and has yet to pass at all three parties.
fn is_checking(pending_changes: &PendingChanges) -> bool {
    let mut waiting = pending_changes.waiting.values();
    waiting.any(|it| {
        matches!(it.stage, Stage::Arrived | Stage::Passed) && it.touched.elapsed() < stretched(SILENCE)
    })
}

/// The changes that are still arriving or being checked, and whose hospitals ask about them.
fn under_way(pending_changes: &PendingChanges) -> impl Iterator<Item = &PendingChange> {
    let waiting = pending_changes.waiting.values().filter(|it| it.touched.elapsed() < stretched(SILENCE));
    waiting.filter(|it| !matches!(it.stage, Stage::Admitted(_) | Stage::Failed(_))).map(|it| &it.pending)
}

pub(super) fn random_number() -> u64 {
    u64::from_le_bytes(random_bytes())
}

#[cfg(test)]
mod guards;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::progress::ORDER_KEY;
    use crate::ledger::tests::cluster::Cluster;

    #[tokio::test]
    async fn a_new_sharing_gets_an_entry_of_its_own() {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1]).await.unwrap();
        let old = Arc::new(cluster.newest(0).await.change.added[0].clone());
        let changes = [
            PendingChange::Withdraw(old.name.clone()),
            PendingChange::Resend { lost: old.folder(), batch: old },
        ];
        let admitted = changes.iter().map(|it| (Instant::now(), it.digest(), it.clone())).collect();
        let merged = cluster.ledger(0).commit.mergeable(admitted).await;
        assert!(merged.iter().map(|(_, digest, _)| *digest).eq([changes[1].digest()]));
    }

    fn cluster_in_its_window() -> Cluster {
        let mut cluster = Cluster::stopped(crate::ledger::tests::cluster::SCHEMA, trefoil_wire::Policy::Open);
        let hour = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600;
        let window = format!("{}:00-{}:00", hour % 24, (hour + 2) % 24).parse().unwrap();
        cluster.network.upload_window = Some(window);
        cluster.started()
    }

    /// Uploads one person under the name "night", once `after` others wait or have ended. Returns the snapshot's number.
    async fn upload_after(cluster: &Cluster, after: usize, hospital: u32) -> Result<u64, Failure> {
        let ledger = cluster.ledger(0);
        let waiting = || {
            let changes = Vec::from_iter(ledger.intake.subscribe().borrow().waiting.keys().copied());
            changes
                .iter()
                .filter(|it| {
                    matches!(ledger.commit.report_wait(it), Reply::Waiting(Wait::Window(_)))
                        || matches!(ledger.intake.look_up(it), Some((_, Stage::Failed(_))))
                })
                .count()
        };
        crate::testing::eventually(async || waiting() >= after).await;
        Ok(cluster.upload(hospital, "night", &[after as u64 + 1]).await?.receipt.fate.added.number)
    }

    #[tokio::test]
    async fn uploads_in_the_window_get_one_merge_and_are_told_so() {
        let cluster = cluster_in_its_window();
        let uploads = (1..=4).map(|hospital| upload_after(&cluster, hospital as usize - 1, hospital));
        assert_eq!(join_all(uploads).await, [Ok(1), Ok(1), Ok(1), Ok(1)]);
        // An erasure waits for nobody.
        trefoil_client::upload::withdraw(&cluster.hospitals[&1], "night").await.unwrap();
    }

    async fn await_window(cluster: &Cluster, changes: usize) {
        let ledger = cluster.ledger(0);
        let is_held = |it: &Digest| matches!(ledger.commit.report_wait(it), Reply::Waiting(Wait::Window(_)));
        crate::testing::eventually(async || {
            ledger.intake.hospitals().into_keys().filter(is_held).count() == changes
        })
        .await;
    }

    async fn send_list(cluster: &Cluster, hospital: u32) -> u64 {
        let sent = cluster.correct(hospital, "list", trefoil_client::files::Action::Withdraw, &[1], None);
        sent.await.unwrap().receipt.fate.added.number
    }

    #[tokio::test]
    async fn a_list_passes_the_uploads_in_the_window_unless_its_hospital_waits_for_the_erasure() {
        let cluster = cluster_in_its_window();
        let lists = async {
            await_window(&cluster, 2).await;
            assert_eq!(send_list(&cluster, 1).await, 1);
            assert_eq!(cluster.newest(0).await.change.added.len(), 1);
            trefoil_client::upload::await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
            assert_eq!(cluster.newest(0).await.change.added[0].name.name, "night");
        };
        tokio::select! {
            (own, ()) = futures::future::join(cluster.upload(1, "night", &[1, 2]), lists) => drop(own.unwrap()),
            other = cluster.upload(2, "night", &[3]) => panic!("it has lost its window: {other:?}"),
        }
    }

    #[tokio::test]
    async fn a_list_makes_no_refresh_fail_that_waits_for_the_window() {
        let cluster = cluster_in_its_window();
        let list = async {
            await_window(&cluster, 2).await;
            send_list(&cluster, 1).await
        };
        let (refreshed, listed) = tokio::join!(cluster.refresh(1, "all", &[1, 2, 3], &[2]), list);
        assert_eq!((refreshed, listed > 1), (Ok(()), true));
        assert_eq!(cluster.first_column(0, &cluster.newest(0).await.manifest.datasets[0]).await, [3]);
    }

    #[tokio::test]
    async fn two_contents_under_one_name_do_not_end_the_window() {
        let cluster = cluster_in_its_window();
        let uploads = [1, 1, 2, 3, 4].into_iter().enumerate();
        let mut ends =
            join_all(uploads.map(|(after, hospital)| upload_after(&cluster, after, hospital))).await;
        assert!(matches!(ends.remove(0), Err(Failure::Refused(_))), "the newer try has taken the name");
        assert_eq!(ends, [Ok(1), Ok(1), Ok(1), Ok(1)]);
    }

    #[tokio::test]
    async fn an_order_with_other_fields_is_not_carried_on() {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1]).await.unwrap();
        let (ledger, parent, schema) =
            (cluster.ledger(1), cluster.newest(1).await.position(), cluster.first_schema);
        let order = MergeCommand { parent, schema, anew: true, ..Default::default() };
        for (stored, is_own) in [(encode(&order), true), (encode(&(&order, 7_u8)), false)] {
            ledger.parts.term.write(&[(ORDER_KEY, Some(&stored))]).await.unwrap();
            assert_eq!(ledger.kept_orders().await.unwrap().len(), usize::from(is_own));
        }
    }
}
