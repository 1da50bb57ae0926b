//! Keeping this party's log level with the others'.

use std::convert::Infallible;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use trefoil_store::Excerpt;
use trefoil_store::commit::PROPOSER;
use trefoil_store::upload::Failure;
use trefoil_wire::Party;

use super::collect::{Agreement, Collector};
use super::parties::Request;
use super::retained::Holdings;
use super::{Ledger, POLL, RETRY_PAUSE};

/// Where a party's log stands.
#[derive(Serialize, Deserialize)]
pub(crate) struct Standing {
    excerpt: Excerpt,
    oldest_in_use: u64,
    /// The snapshots that it holds for researchers.
    held: Holdings,
}

impl Ledger {
    /// Given even before this party has caught up, or three that start together would wait for ever.
    pub(super) async fn standing(&self, number: u64) -> Result<Standing, Failure> {
        // A pin becomes a hold, so in this order neither is missed.
        let (oldest_in_use, held) = (self.oldest_in_use(), self.holdings());
        Ok(Standing { oldest_in_use, held, excerpt: self.log.excerpt(number).await? })
    }

    /// Fetches what `peer` has and this party lacks, and returns what the two then agree on.
    pub(super) async fn fetch_log(self: &Arc<Self>, peer: Party) -> Result<Agreement, Failure> {
        loop {
            let (number, ticket) = self.log.begin_fetch().await?;
            let Standing { excerpt, oldest_in_use, held } = self.ask(peer, &Request::Log(number)).await?;
            self.retained.on_event(peer, held);
            let stored = excerpt.head.number;
            if self.log.absorb(peer, ticket, excerpt).await? {
                return Ok(Agreement { stored, oldest_in_use: oldest_in_use.min(stored) });
            }
            if self.log.history().head().number == number {
                return Err(Failure::Unavailable(format!("party {peer} is ahead, at snapshot {stored}")));
            }
        }
    }

    /// Fetches from both peers, and returns what all three agree on.
    pub(super) async fn level_with_peers(self: &Arc<Self>) -> Result<Agreement, Failure> {
        // A follower takes entries from the proposer alone, so it goes there first.
        let mut peers = self.peers();
        peers.sort_by_key(|&peer| peer != PROPOSER);
        let (first, second) = (self.fetch_log(peers[0]).await?, self.fetch_log(peers[1]).await?);
        if let Err(failure) = self.repair_leases().await {
            // The others' holds protect the snapshots meanwhile, and a full disk needs the collector to go on.
            tracing::warn!(%failure, "cannot repair the leases on snapshots");
        }
        let oldest_in_use = self.oldest_in_use().min(first.oldest_in_use).min(second.oldest_in_use);
        Ok(Agreement { stored: first.stored.min(second.stored), oldest_in_use })
    }

    /// Returns once the log is known to have every acknowledged entry, however old the disk was.
    pub(super) async fn catch_up(self: &Arc<Self>) {
        while let Err(failure) = self.level_with_peers().await {
            report(&failure);
            sleep(if matches!(failure, Failure::Tampered(_)) { POLL } else { RETRY_PAUSE }).await;
        }
        tracing::info!(snapshot = self.log.history().head().number, "level with both other parties");
        self.caught_up.send_replace(true);
    }

    pub(super) async fn keep_level_and_collect(self: &Arc<Self>) -> Infallible {
        let (mut grown, mut collector) = (self.log.subscribe(), Collector::default());
        loop {
            self.checks.stop_neglected();
            self.verdicts.stop_neglected();
            self.merges.stop_neglected();
            let pass = async { collector.collect(self, self.level_with_peers().await?).await };
            if let Err(failure) = pass.await {
                report(&failure);
                collector.distrust_clock();
            }
            if timeout(POLL, grown.changed()).await.is_ok() {
                // Lets the others store the new entry too, which frees the old timelines.
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

fn report(failure: &Failure) {
    match failure {
        Failure::Tampered(_) => tracing::error!(%failure, "the parties' logs do not agree"),
        _ => tracing::debug!(%failure, "cannot compare logs with the other parties"),
    }
}
