//! Hospitals' batches and withdrawals, from their arrival until they have passed at all three parties.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::Instant;
use trefoil_store::Digest;

use super::check::{BitShares, CheckCommand};
use super::collect::Collector;
use super::intake::{PendingChange, Stage};
use super::merge::Commit;
use super::parties::Request;
use super::proposer::random_number;
use super::running::Running;
use super::transfers::Transfers;
use super::{Ledger, POLL, Repair};

pub(crate) struct Uploads {
    pub(super) ledger: Arc<Ledger>,
    pub(super) repair: Arc<Repair>,
    pub(super) collector: Arc<Collector>,
    pub(super) commit: Arc<Commit>,
    pub(super) checks: Running<BitShares, CheckCommand>,
    pub(super) verdicts: Running<(), CheckCommand>,
    pub(super) transfers: Transfers,
    /// Held from counting a hospital's rows until its new batch is listed.
    pub(super) counting_rows: parking_lot::Mutex<()>,
    /// Whether the store has just refused a write, while uploads wait.
    pub(super) refuses_writes: watch::Sender<bool>,
    /// When an auditor last asked after a merge anew.
    pub(super) remerge_asked: parking_lot::Mutex<Option<Instant>>,
}

impl Uploads {
    pub(super) fn new(
        ledger: Arc<Ledger>,
        repair: Arc<Repair>,
        collector: Arc<Collector>,
        commit: Arc<Commit>,
    ) -> Self {
        let (checks, verdicts, transfers, counting_rows, refuses_writes, remerge_asked) = Default::default();
        Self {
            ledger,
            repair,
            collector,
            commit,
            checks,
            verdicts,
            transfers,
            counting_rows,
            refuses_writes,
            remerge_asked,
        }
    }

    /// Has each wish that arrives checked at all three parties, many at once.
    pub(super) async fn admit_pending_changes(self: &Arc<Self>) -> Infallible {
        let (mut pending_changes, mut tasks, mut admitting) =
            (self.ledger.intake.subscribe(), JoinSet::new(), HashMap::<Digest, AbortHandle>::new());
        loop {
            let due: BTreeMap<Digest, PendingChange> = (pending_changes.borrow_and_update().waiting.iter())
                .filter(|(_, waiting)| matches!(waiting.stage, Stage::Arrived | Stage::Passed))
                .map(|(digest, waiting)| (*digest, waiting.pending.clone()))
                .collect();
            let over = admitting.extract_if(|digest, task| !due.contains_key(digest) || task.is_finished());
            over.for_each(|(_, task)| task.abort());
            for (digest, pending) in due {
                admitting.entry(digest).or_insert_with(|| tasks.spawn(self.clone().admit(pending)));
            }
            while tasks.try_join_next().is_some() {}
            pending_changes.changed().await.expect("the intake outlives this call");
        }
    }

    async fn admit(self: Arc<Self>, pending: PendingChange) {
        let order = CheckCommand { pending: pending.digest(), nonce: random_number() };
        let admitted = self.ledger.persevere("a batch's check", || async {
            self.ledger.poll_all::<()>(&Request::Leases(order.pending)).await?;
            if pending.batch().is_some() {
                self.ledger.poll_all::<()>(&Request::Judge { order, round: random_number() }).await?;
            }
            Ok(())
        });
        let admitted = tokio::select! {
            admitted = admitted => admitted,
            never = self.keep_noting_whole(order.pending) => match never {},
        };
        match admitted {
            Ok(()) => self.ledger.intake.advance(
                &order.pending,
                |it| *it == Stage::Passed,
                Stage::Admitted(Instant::now()),
            ),
            Err(failure) => self.ledger.intake.fail(&order.pending, failure),
        }
    }

    /// So that later changes wait for the check of this one, even if its hospital has gone.
    async fn keep_noting_whole(&self, pending: Digest) -> Infallible {
        loop {
            tokio::time::sleep(3 * POLL).await;
            if self.ledger.poll_all::<()>(&Request::Leases(pending)).await.is_ok() {
                self.ledger.intake.note_whole(&pending);
            }
        }
    }

    /// The batches and withdrawals that have arrived and are in no snapshot, and the longest wait among them.
    pub(crate) fn backlog(&self) -> (usize, Duration) {
        let arrived = self.ledger.intake.arrived();
        let history = self.ledger.log.history();
        let waits: Vec<_> = arrived
            .iter()
            .filter(|(pending, _)| !pending.is_settled_in(&history))
            .map(|(_, wait)| *wait)
            .collect();
        (waits.len(), waits.into_iter().max().unwrap_or_default())
    }
}
