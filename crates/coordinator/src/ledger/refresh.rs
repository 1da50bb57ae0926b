//! When shares are drawn afresh: once they are old, or when an operator asks. See `docs/at-rest.md`.
//!
//! It changes no row, so the proposer alone decides on it. It keeps no state: the log says when each share was written.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::time::timeout;
use trefoil_store::commit::PROPOSER;
use trefoil_store::upload::Failure;
use trefoil_store::{Dataset, Folder};

use super::rewrite::{BATCHES_AT_ONCE, Rewrite, batches_of_rows};
use super::{Ledger, POLL};
use crate::audit::{DAY_S, now_s};

impl Ledger {
    /// Asks for all shares that were written up to snapshot `last` to be drawn afresh. Waits a moment, and gives the
    /// newest snapshot's number if none is left.
    pub(crate) async fn refresh(self: Arc<Self>, last: u64) -> Result<Option<u64>, Failure> {
        if self.party != PROPOSER {
            return Err(Failure::Refused(format!("party {PROPOSER} decides on refreshes")));
        }
        if last > self.pin_newest().await?.position.number {
            return Err(Failure::Unavailable(format!("there is no snapshot {last} yet")));
        }
        self.refresh_asked_up_to.fetch_max(last, Ordering::Relaxed);
        let mut grown = self.log.subscribe();
        if self.next_refresh(last).is_none() {
            return Ok(Some(self.log.history().head().number));
        }
        _ = timeout(POLL, grown.changed()).await;
        match self.parts.jobs.status().ready {
            true => Ok(None),
            false => Err(Failure::Unavailable("some party is out of reach, or has no worker".into())),
        }
    }

    /// The shares that were written in this snapshot or before are due.
    pub(super) fn refresh_due_up_to(&self) -> u64 {
        let history = self.log.history();
        let oldest_s =
            self.parts.refresh_days.map_or(0, |days| now_s().saturating_sub(u64::from(days) * DAY_S));
        let old = history.after(0).take_while(|entry| entry.snapshot.time_s < oldest_s).count();
        self.refresh_asked_up_to.load(Ordering::Relaxed).max(old as u64)
    }

    /// The next rewrite of shares that were written in snapshot `last` or before, if there are any.
    pub(super) fn next_refresh(&self, last: u64) -> Option<Rewrite> {
        let retained = self.retained_numbers();
        let history = self.log.history();
        let is_old = |timeline: &Dataset| {
            !timeline.chunks.is_empty()
                && matches!(timeline.folder, Folder::Timelines { snapshot, .. } if snapshot <= last)
        };
        let is_due = |&number: &u64| {
            let manifest = history.manifest(number).filter(|_| history.withdrawn_from(number).is_none());
            manifest.is_some_and(|(_, manifest)| manifest.datasets.iter().any(is_old))
        };
        if is_due(&history.head().number) {
            return Some(Rewrite::Newest);
        }
        let old = batches_of_rows(&history).filter(|batch| history.written_in(&batch.name) <= Some(last));
        let names: Vec<_> = old.take(BATCHES_AT_ONCE).map(|batch| batch.name.clone()).collect();
        match names.is_empty() {
            false => Some(Rewrite::Batches(names)),
            true => retained.into_iter().find(is_due).map(Rewrite::Retained),
        }
    }
}
