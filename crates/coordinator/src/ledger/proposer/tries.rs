//! Seeing one merge through its jobs, its signatures and whatever befalls the parties meanwhile.
//!
//! A merge is called off only if it cannot end, or keeps failing by itself. A party's absence or repair is waited for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join};
use tokio::time::{Instant, sleep};
use trefoil_protocol::query::MAX_OUTAGE;
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::{PARTIES, Party, Signature, stretched};

use super::random_number;
use crate::ledger::intake::{PATIENCE, Stage};
use crate::ledger::merge::{Commit, MergeCommand, Step};
use crate::ledger::parties::Request;
use crate::ledger::{Ledger, POLL, RETRY_PAUSE};

/// How often a check, or one job of a merge, is tried before its hospitals are told to come back later.
pub(super) const TRIES: u32 = 4;
/// How often one job waits for a change that a party has forgotten. A hospital can bring that about by itself.
const READMISSIONS: u32 = 16;
/// A merge that is younger, and of which no job has ended, is not worth keeping other hospitals waiting.
const WORTH_WAITING: Duration = Duration::from_secs(2);
const ASKING_PERIOD: Duration = Duration::from_secs(10);

/// How the tries at one order have ended, if not in failure.
pub(in crate::ledger) enum Ending {
    /// It is committed. A revision has only ended its jobs.
    Done,
    /// Something else has to come first.
    Postponed,
    /// Changes of these hospitals were abandoned or forgotten, and have not come back in time.
    Forgotten(BTreeSet<u32>),
    /// Only a new merge will do, for this reason. That counts as a try.
    Spoiled(Failure),
}

/// By pending change: how many parties would not merge it.
type Forgotten = BTreeMap<Digest, usize>;

impl Commit {
    /// Tries an order until it is committed, or is worth no further try. It was made when `format` was the last one finalized.
    pub(in crate::ledger) async fn see_through(
        self: &Arc<Self>,
        order: &mut MergeCommand,
        is_empty: bool,
        format: u32,
    ) -> Result<Ending, Failure> {
        if is_empty {
            let commit = || async { self.commit(&mut MergeCommand::clone(order)).await };
            return self.ledger.persevere("an empty entry", commit).await.map(|()| Ending::Done);
        }
        let (mut tries, mut readmissions, mut waited) = (0, 0, Duration::ZERO);
        // What is abandoned meanwhile leaves the intake.
        let mut hospitals = BTreeMap::new();
        loop {
            hospitals.extend(self.ledger.intake.hospitals());
            let ended_jobs = order.ended_jobs();
            let failure = match self.commit(order).await {
                Err(failure @ Failure::Unavailable(_)) => failure,
                ending => return ending.map(|()| Ending::Done),
            };
            tracing::warn!(%failure, "a step of a merge has failed");
            if order.ended_jobs() > ended_jobs {
                (tries, readmissions) = (0, 0);
            }
            let is_in_the_way = self.remerges.is_wanted() && !order.anew && order.revises().is_none();
            if self.await_one_format(format).await || is_in_the_way {
                return Ok(Ending::Postponed);
            }
            match self.readmit_forgotten(order).await {
                // The failure may be no more than that party's absence.
                None => {}
                Some(forgotten) if !forgotten.is_empty() => {
                    readmissions += 1;
                    let readmission = self.await_readmission(order, &forgotten, &mut waited);
                    if readmissions > READMISSIONS
                        || self.keeping_parts(order, &hospitals, readmission).await != Ok(true)
                    {
                        let of_forgotten = forgotten.keys().filter_map(|it| hospitals.get(it).copied());
                        return Ok(Ending::Forgotten(of_forgotten.collect()));
                    }
                    continue;
                }
                Some(_) => match self.obstacle_to(order, &failure).await {
                    Some(ending) => return Ok(ending),
                    None if !self.can_run_jobs() => {
                        if let Err(gone) = self.keeping_parts(order, &hospitals, self.await_workers()).await {
                            return Ok(Ending::Forgotten(gone));
                        }
                    }
                    None if tries + 1 == TRIES => return Err(failure),
                    None => tries += 1,
                },
            }
            self.ledger.pause_after(tries.max(1)).await;
        }
    }

    /// One try at the merge and at both phases of the commit. It leaves `order` at the last step that was begun.
    async fn commit(self: &Arc<Self>, order: &mut MergeCommand) -> Result<(), Failure> {
        if !order.is_open_in(&self.ledger.log.history()) {
            // An earlier try, or an earlier coordinator, got further than it knew.
            return Ok(());
        }
        let round = random_number();
        loop {
            self.ledger.keep_order(order).await?;
            let next = match self.ledger.poll_all(&Request::Merge { order: order.clone(), round }).await? {
                [Step::Whole(()), Step::Whole(()), Step::Whole(())] => break,
                [Step::Revised, Step::Revised, Step::Revised] if order.revises().is_some() => return Ok(()),
                [Step::Job(first), Step::Job(second), Step::Job(third)] => {
                    order.followed_up(&[first, second, third])
                }
                _ => None,
            };
            *order =
                next.ok_or_else(|| Failure::Unavailable("the parties have merged different things".into()))?;
        }
        let time_s = self.median_time_s().await?;
        let request = Request::Sign { order: order.clone(), time_s };
        let [first, second] = self.ledger.peers();
        let signatures = try_join(self.ledger.ask(first, &request), self.ledger.ask(second, &request));
        let collect = async {
            // The others are asked even if this party refuses at once, since they then sign its empty entry.
            let (signatures, snapshot) = try_join(signatures, self.vouch_for(order, time_s)).await?;
            Ok((snapshot, <[Signature; 2]>::from(signatures)))
        };
        self.ledger.log.propose(collect).await
    }

    /// The parties hear of the last vote to finalize one after another, and can agree on no layout meanwhile. This waits for
    /// them as for a party that is away, and returns whether any had finalized another format than `assumed`.
    async fn await_one_format(self: &Arc<Self>, assumed: u32) -> bool {
        let mut has_differed = false;
        loop {
            let asking =
                self.ledger.peers().map(|peer| self.ledger.ask::<u32>(peer, &Request::FinalizedFormat));
            let (theirs, own) = (join_all(asking).await, self.ledger.parts.finalized_format.now());
            if theirs.into_iter().flatten().all(|format| format == own) {
                return has_differed || own != assumed;
            }
            if !std::mem::replace(&mut has_differed, true) {
                tracing::info!("merges wait until all parties have heard that a format is finalized");
            }
            sleep(POLL / 4).await;
        }
    }

    /// A party that has lost a batch's shares, or the catalog that says it was checked, does not merge it. Sends such
    /// pending changes back to be checked again, and returns them. `None` if a party does not answer.
    async fn readmit_forgotten(self: &Arc<Self>, order: &MergeCommand) -> Option<Forgotten> {
        let request = Request::NotPassed(order.pending_changes.clone());
        let asking = (0..PARTIES).map(|party| self.ledger.ask::<BTreeSet<Digest>>(party, &request));
        let replies: Vec<_> = join_all(asking).await.into_iter().map(Result::ok).collect::<Option<_>>()?;
        let count = |pending: &Digest| (*pending, replies.iter().filter(|it| it.contains(pending)).count());
        let forgotten = Forgotten::from_iter(order.pending_changes.iter().map(count).filter(|it| it.1 > 0));
        for pending in forgotten.keys() {
            tracing::warn!(%pending, "a party has forgotten a change, so it is checked again");
            self.ledger.intake.advance(pending, |it| matches!(it, Stage::Admitted(_)), Stage::Passed);
        }
        Some(forgotten)
    }

    /// Waits for the `forgotten` changes to pass at all three parties again, and returns whether they have. Other hospitals
    /// wait too. So in all, a merge has `waited` no longer than it has otherwise taken, and the time for a hospital to come back.
    async fn await_readmission(
        &self,
        order: &MergeCommand,
        forgotten: &Forgotten,
        waited: &mut Duration,
    ) -> bool {
        let age = Duration::from_secs(self.ledger.clock_s().saturating_sub(order.ordered_s));
        if age < WORTH_WAITING && order.after.is_none()
            || forgotten.values().any(|&parties| parties == PARTIES)
        {
            return false;
        }
        let (before, grace) = (*waited, stretched(PATIENCE));
        let (most, changes) =
            (age.saturating_sub(before).min(MAX_OUTAGE) + grace, self.ledger.intake.subscribe());
        // A change that this party has forgotten too is not seen to be abandoned.
        let deadline = Instant::now() + most + MAX_OUTAGE;
        while *waited < most && Instant::now() < deadline {
            let (mut is_admitted, is_in_grace) = (true, *waited - before < grace);
            for digest in forgotten.keys() {
                match changes.borrow().waiting.get(digest).map(|it| (&it.stage, it.is_advancing())) {
                    Some((Stage::Admitted(_), _)) => {}
                    Some((Stage::Failed(_), _)) => return false,
                    None | Some((_, false)) if !is_in_grace => return false,
                    _ => is_admitted = false,
                }
            }
            if is_admitted {
                return true;
            }
            let began = Instant::now();
            sleep(RETRY_PAUSE).await;
            // Nothing can be checked, or merged instead, while a party is away.
            if self.can_run_jobs() {
                *waited += began.elapsed();
            }
        }
        false
    }

    /// Whether all three parties are there, and have workers.
    fn can_run_jobs(&self) -> bool {
        self.ledger.parts.jobs.status().ready
    }

    async fn await_workers(&self) {
        while !self.can_run_jobs() {
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Asks after the merge during a `wait`, since a party deletes the parts of one that nobody asks about. The parts have
    /// its uploads' rows, so that ends once one of those is abandoned. It then fails with their `hospitals`.
    pub(in crate::ledger) async fn keeping_parts<T>(
        self: &Arc<Self>,
        order: &MergeCommand,
        hospitals: &BTreeMap<Digest, u32>,
        wait: impl Future<Output = T>,
    ) -> Result<T, BTreeSet<u32>> {
        let asking = async {
            loop {
                sleep(ASKING_PERIOD).await;
                let gone = order.pending_changes.iter().filter(|it| self.ledger.intake.look_up(it).is_none());
                let gone = BTreeSet::from_iter(gone.filter_map(|it| hospitals.get(it).copied()));
                if !gone.is_empty() {
                    return gone;
                }
                self.party_without_parts(order).await;
            }
        };
        tokio::select! {
            ended = wait => Ok(ended),
            gone = asking => Err(gone),
        }
    }

    async fn party_without_parts(self: &Arc<Self>, order: &MergeCommand) -> Option<Party> {
        let request = Request::HasLost(order.clone());
        let replies = join_all((0..PARTIES).map(|party| self.ledger.ask::<bool>(party, &request))).await;
        replies.iter().position(|reply| *reply == Ok(true))
    }

    /// Why no further try at this order is worth while, if none is.
    async fn obstacle_to(self: &Arc<Self>, order: &MergeCommand, failure: &Failure) -> Option<Ending> {
        let pending_changes = order.pending_changes.iter().filter_map(|it| self.ledger.intake.look_up(it));
        if !self.blocked(&Vec::from_iter(pending_changes.map(|(pending, _)| pending))).await.is_empty() {
            return Some(Ending::Postponed);
        }
        if order.revises().is_none() && self.ledger.empty_entries.is_wanted(order.parent.number + 1) {
            return Some(Ending::Spoiled(failure.clone()));
        }
        let party = self.party_without_parts(order).await?;
        Some(Ending::Spoiled(
            Failure::Unavailable("what a job of the merge has stored is lost".into()).at(party),
        ))
    }
}

impl Ledger {
    /// Tries again after a crash or a timeout, and after nothing else.
    pub(in crate::ledger) async fn persevere<T, F>(
        self: &Arc<Self>,
        what: &str,
        attempt: impl Fn() -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        for tries in 1..TRIES {
            match attempt().await {
                Err(Failure::Unavailable(why)) => {
                    tracing::warn!(why, tries, "{what} failed, and is tried again")
                }
                ending => return ending,
            }
            self.pause_after(tries).await;
        }
        attempt().await
    }

    /// The next try begins only once all three parties are back, so one outage costs one try at most.
    async fn pause_after(self: &Arc<Self>, tries: u32) {
        sleep(POLL / 4 * tries).await;
        self.catch_up().await;
    }
}
