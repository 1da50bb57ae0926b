//! The party's list of workers, kept in its catalog so that a new coordinator knows whom to wait for.
//!
//! It is only a hint. A job that is opened before a worker has returned loses that worker's running attempts. The
//! scheduler keeps the settled ones, and makes them again only while the worker stays away.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};
use trefoil_protocol::schedule::WorkerId;
use trefoil_store::catalog::Term;
use trefoil_store::{decode, encode};
use trefoil_wire::reconnecting::REDIAL;
use trefoil_wire::stretched;

use super::Jobs;
use crate::audit::{DAY_S, now_s};

const KEY: &str = "roster";
/// The most that a task could need on any worker, and when one so large was last there.
const LARGEST_KEY: &str = "largest-worker";
/// For so long a query that needs that worker is told to try again, and is not refused.
const LARGEST_STANDS_S: u64 = DAY_S;
const LARGEST_PERIOD_S: u64 = 3600;
/// Long enough for a worker to give up dialling a coordinator that is paused.
const RETURN_TIMEOUT: Duration = Duration::from_millis(1200);
/// Changes are written at most this often, however many workers come and go.
const WRITE_PERIOD: Duration = Duration::from_millis(500);

/// What the last coordinator has noted under `key`. It waits for a catalog that fails.
pub(super) async fn recall<T: DeserializeOwned + Default>(term: &Term, key: &str) -> T {
    loop {
        match term.catalog().get(key).await {
            Ok(stored) => return stored.and_then(|bytes| decode(&bytes)).unwrap_or_default(),
            Err(error) => tracing::warn!(%error, key, "jobs wait for the catalog"),
        }
        sleep(WRITE_PERIOD).await;
    }
}

impl Jobs {
    /// Keeps what the next coordinator must know of workers and tries, for ever.
    pub(crate) async fn keep_records(&self, term: &Term) {
        // Before any job is opened, or a takeover would give a cheat more guesses at a proof.
        let accounts = self.resume_accounts(term).await;
        tokio::join!(self.keep_accounts(term, accounts), self.keep_membership(term));
    }

    /// Lets jobs be opened once the listed workers are back or late, and then keeps the list true for ever.
    async fn keep_membership(&self, term: &Term) {
        let mut listed: BTreeSet<WorkerId> = recall(term, KEY).await;
        let (mut largest, mut seen_s): (u64, u64) = recall(term, LARGEST_KEY).await;
        if now_s().abs_diff(seen_s) < LARGEST_STANDS_S {
            let known = &mut self.job_table.lock().max_task_bytes;
            *known = Some(largest).max(*known);
        }
        self.await_workers(&listed).await;
        loop {
            let (bytes, age_s) = (self.job_table.lock().largest_worker(), now_s().abs_diff(seen_s));
            let is_due = |&bytes: &u64| {
                bytes > largest || age_s >= if bytes == largest { LARGEST_PERIOD_S } else { LARGEST_STANDS_S }
            };
            if let Some(note) = bytes.filter(is_due).map(|bytes| (bytes, now_s()))
                && term.write(&[(LARGEST_KEY, Some(&encode(&note)))]).await.is_ok()
            {
                (largest, seen_s) = note;
            }
            let present = self.job_table.lock().worker_ids();
            if present != listed && term.write(&[(KEY, Some(&encode(&present)))]).await.is_ok() {
                listed = present;
            }
            sleep(WRITE_PERIOD).await;
        }
    }

    pub(super) async fn await_workers(&self, listed: &BTreeSet<WorkerId>) {
        let all_are_back = async {
            while !self.job_table.lock().worker_ids().is_superset(listed) {
                sleep(REDIAL).await;
            }
        };
        if timeout(stretched(RETURN_TIMEOUT), all_are_back).await.is_err() {
            tracing::info!("carrying on without some of the last coordinator's workers");
        }
        self.workers_are_back.send_replace(true);
    }
}
