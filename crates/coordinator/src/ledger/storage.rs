//! A party's ledger and the jobs that work on it, put together and set going.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock, Weak};

use tracing::Instrument;
use trefoil_store::commit::PROPOSER;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Log, LogCopy, LogParts, StoreError};
use trefoil_wire::{Channel, PARTIES, Role, rpc};

use super::collect::{Collector, Leftovers};
use super::custody::Custodian;
use super::intake::Intake;
use super::merge::Commit;
use super::parties::{self, Parties};
use super::running::Running;
use super::uploads::Uploads;
use super::{Leases, Ledger, POLL, Parts, Repair, hospital, seconds, test_query};
use crate::inventory::Inventory;

pub(crate) struct Storage {
    pub ledger: Arc<Ledger>,
    pub repair: Arc<Repair>,
    pub leases: Arc<Leases>,
    pub(super) collector: Arc<Collector>,
    pub commit: Arc<Commit>,
    pub uploads: Arc<Uploads>,
    /// It is made of these parts and of others, and so comes later.
    pub inventory: OnceLock<Weak<Inventory>>,
    /// Those that the operator has asked for.
    scrubs: Running<usize>,
    /// By the party that asks.
    pub(super) test_paces: [test_query::Pace; PARTIES],
}

impl Storage {
    /// Reads what the catalog has. Nothing is signed or answered until [`Storage::run`] has caught up.
    pub async fn open(parts: Parts, store: &str) -> Result<Arc<Self>, StoreError> {
        let (party, term, timers) = (parts.endpoint.party(), parts.term.clone(), parts.timers);
        let (key, keys) = (parts.signing_key.clone(), parts.endpoint.network().signing_keys());
        let log =
            Log::open(LogParts { term: term.clone(), copy: LogCopy::open(store)?, party, key, keys }).await?;
        let intake =
            Intake::open(term.clone(), store, seconds(timers.abandon_s), parts.clock.clone()).await?;
        let starts = super::starts::Starts::open(term.clone()).await?;
        let custodian = Custodian::open(term, store).await?;
        let storage = Arc::new_cyclic(|storage| {
            let (pins, empty_entries, caught_up, conflict) = Default::default();
            let (parties, log) = (
                Parties::new(&parts.endpoint, storage.clone()),
                log.with_page_entries(timers.log_page_entries),
            );
            Self::around(Arc::new(Ledger {
                parts,
                party,
                parties,
                log,
                pins,
                intake,
                starts,
                repeating: Default::default(),
                token_keys: Default::default(),
                custodian,
                empty_entries,
                caught_up,
                conflict,
            }))
        });
        // Before its coordinator listens, which is what tests wait for.
        #[cfg(test)]
        super::tests::cluster::LEDGERS.lock().push(Arc::downgrade(&storage));
        Ok(storage)
    }

    fn around(ledger: Arc<Ledger>) -> Self {
        let (repair, merges) = (Arc::new(Repair::new(ledger.clone())), Arc::default());
        let leases = Arc::new(Leases { ledger: ledger.clone(), repair: repair.clone() });
        let collector = Arc::new(Collector {
            ledger: ledger.clone(),
            repair: repair.clone(),
            merges: Arc::clone(&merges),
            leftovers: Leftovers::after(ledger.head().number),
            erasing: Default::default(),
        });
        let commit = Arc::new(Commit::new(ledger.clone(), repair.clone(), collector.clone(), merges));
        let uploads =
            Arc::new(Uploads::new(ledger.clone(), repair.clone(), collector.clone(), commit.clone()));
        let (inventory, scrubs, test_paces) = Default::default();
        Self { ledger, repair, leases, collector, commit, uploads, inventory, scrubs, test_paces }
    }

    /// Does the work that nobody asks for, until it is dropped.
    pub async fn run(self: &Arc<Self>) -> Infallible {
        let (erasing, permitted) = (self.collector.keep_erasing_deleted(), self.ledger.keep_permitted());
        futures::future::join4(self.collector.erase_overdue(), erasing, permitted, self.catch_up_and_work())
            .await
            .3
    }

    async fn catch_up_and_work(self: &Arc<Self>) -> Infallible {
        tokio::select! {
            () = self.ledger.catch_up() => {}
            never = self.collector.keep_erasing() => match never {},
        }
        if let Err(failure) = self.commit.reopen_revision().await {
            tracing::warn!(%failure, "cannot tell whether a revision was under way");
        }
        tokio::select! {
            never = self.collector.keep_level_and_collect() => never,
            never = self.keep_stopping_neglected() => never,
            never = self.ledger.keep_log_copied() => never,
            never = self.repair.restore_and_scrub() => never,
            never = self.repair.keep_seeking_losses() => never,
            never = self.uploads.watch_writes() => never,
            never = self.ledger.keep_schemas() => never,
            never = self.uploads.admit_pending_changes(), if self.ledger.party == PROPOSER => never,
            never = self.commit.count_new_lists(), if self.ledger.party == PROPOSER => never,
            never = Box::pin(self.commit.propose_snapshots()), if self.ledger.party == PROPOSER => never,
            never = Box::pin(self.commit.run_revisions()), if self.ledger.party == PROPOSER => never,
        }
    }

    /// Answers a hospital or another party's coordinator until it hangs up.
    pub async fn serve(self: Arc<Self>, channel: Channel) {
        match channel.peer.role {
            Role::Hospital(number) if self.ledger.parts.endpoint.network().hospitals.contains(&number) => {
                let session = Arc::new(hospital::UploadSession::new(
                    self.uploads.clone(),
                    number,
                    channel.sender.clone(),
                ));
                tokio::select! {
                    () = rpc::serve(channel, |request| session.clone().answer(request)) => {}
                    never = session.keep_giving_way() => match never {},
                }
            }
            Role::Coordinator => {
                let (asker, key) = (channel.peer.party, String::from(channel.peer_key));
                // Whatever is lent is logged with the key that asked for it.
                let span = tracing::error_span!("asked", key);
                rpc::serve_in_turns(channel, parties::Request::has_large_answer, |request| {
                    self.clone().answer(asker, request).instrument(span.clone())
                })
                .await;
            }
            _ => channel.refuse("only member hospitals may upload".into()).await,
        }
    }

    /// The number of share objects, once a [scrub](Inventory::scrub) has ended that began when `name` was first asked for.
    pub(super) async fn poll_scrub(&self, name: Digest) -> Result<Option<usize>, Failure> {
        let inventory = self.inventory.get().and_then(Weak::upgrade);
        let inventory = inventory.ok_or_else(|| Failure::Unavailable("it is starting or stopping".into()))?;
        self.scrubs.poll(name, 0, inventory.scrub()).await
    }

    async fn keep_stopping_neglected(&self) -> Infallible {
        loop {
            self.uploads.checks.stop_neglected();
            self.uploads.verdicts.stop_neglected();
            self.commit.merges.stop_neglected();
            self.commit.key_verdicts.stop_neglected();
            self.commit.key_checks.stop_neglected();
            self.commit.counts.jobs.stop_neglected();
            self.repair.inspections.stop_neglected();
            self.scrubs.stop_neglected();
            tokio::time::sleep(POLL).await;
        }
    }
}
