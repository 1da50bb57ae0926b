//! The one list of all that a party's store must hold.
//!
//! A party is ready only if, since it last found a file gone, it has had or fetched every file of every [`Part`].
//! `status` lists the parts, the rebuild fetches what they lack, and a scrub reads them. `README.md` has the argument.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, try_join_all};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{Depth, Owner, StoreError};

use crate::audit::Audit;
use crate::ledger::{Ledger, Repair, Storage};
use crate::query::Queries;

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Damage sets off a scrub, and seldom comes alone.
const SCRUB_PAUSE: Duration = Duration::from_secs(5);

/// A kind of file that a party must not lack when another loses its disks.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Part {
    /// The mark that says whose the store is.
    Mark,
    /// All that is in both catalog and store: certified records, members, tickets, lineages and so on.
    Records,
    /// Those of the records that each party writes by itself, and that the others can tell it: the hospitals' last
    /// places, and what hospitals and stewards are asked.
    SharedKnowledge,
    /// The snapshot log's entries and pages, and the note of what was vouched for.
    Log,
    Schemas,
    /// The audit log's pages, and its tail.
    Audit,
    /// The network file's. It is in a folder of its own.
    Vocabulary,
    /// Detached results. Their repair also fetches lost tickets, and the shares that only a ticket keeps.
    Results,
    /// Of the batches, and of the newest, the retained and the tickets' snapshots.
    Shares,
}

const PARTS: [Part; 9] = {
    use Part::*;
    [Mark, Records, SharedKnowledge, Log, Schemas, Audit, Vocabulary, Results, Shares]
};

pub(crate) struct Inventory {
    owner: Arc<Owner>,
    term: Arc<Term>,
    ledger: Arc<Ledger>,
    shares: Arc<Repair>,
    audit: Arc<Audit>,
    queries: Arc<Queries>,
    /// How often the store has been found to have lost something under this coordinator.
    losses: watch::Sender<u64>,
    /// That count at the beginning of the last rebuild that has ended.
    whole_after: Mutex<Option<u64>>,
    /// When each part's last listing began, if it has ended well. It is held while the part is listed.
    listed: [Arc<tokio::sync::Mutex<Option<Instant>>>; PARTS.len()],
}

impl Inventory {
    pub fn new(
        owner: Arc<Owner>,
        term: Arc<Term>,
        storage: &Storage,
        audit: Arc<Audit>,
        queries: Arc<Queries>,
    ) -> Arc<Self> {
        let (ledger, shares) = (storage.ledger.clone(), storage.repair.clone());
        let (losses, whole_after, listed) = Default::default();
        let this =
            Arc::new(Self { owner, term, ledger, shares, audit, queries, losses, whole_after, listed });
        storage.inventory.get_or_init(|| Arc::downgrade(&this));
        this
    }

    /// Lists a part's files, and never its folders, for one that is gone and may still be had. `None` if it is too large to tell.
    async fn lacks_a_file(&self, part: Part) -> Result<Option<bool>, StoreError> {
        let lacks = match part {
            Part::Mark => Ok(!self.owner.check_store().await?),
            Part::Records => self.term.mirrors().lack_a_file().await,
            // Its files are among the records'.
            Part::SharedKnowledge => Ok(false),
            Part::Log => self.ledger.lacks_a_log_file().await,
            Part::Schemas => self.ledger.lacks_a_schema().await,
            Part::Audit => self.audit.lacks_a_file().await,
            Part::Vocabulary => Ok(self.queries.vocabularies.lacks_a_file()),
            Part::Results => self.queries.lacks_a_result().await,
            Part::Shares => return self.shares.lacks_a_file().await,
        };
        lacks.map(Some)
    }

    /// Writes or fetches what a part lacks. After `Ok`, whatever it still lacks is not to be had from any party.
    async fn repair(&self, part: Part, depth: Depth) -> Result<(), Failure> {
        match (part, depth) {
            (Part::Mark, _) => Ok(self.owner.claim_store().await?),
            (Part::Records, _) => Ok(self.term.mirrors().repair(depth).await?),
            (Part::SharedKnowledge, _) => {
                let ledger = &self.ledger;
                ledger.await_caught_up().await?;
                let stewards = ledger.continuity().learn_stewards_records(ledger);
                let hospitals = async {
                    match depth {
                        Depth::Names => ledger.exchange_knowledge_once().await,
                        Depth::Contents => ledger.exchange_knowledge().await,
                    }
                };
                let (hospitals, stewards) = join(hospitals, stewards).await;
                // The party whose disks are to be replaced may have stopped before the scrub.
                hospitals.and(stewards).or_else(|failure| self.rebuilding().map_or(Ok(()), |_| Err(failure)))
            }
            (Part::Log, _) => self.ledger.repair_log(depth).await,
            (Part::Schemas, _) => {
                self.ledger.pin_newest().await?;
                self.ledger.restore_schemas(depth).await
            }
            (Part::Audit, _) => self.audit.repair(depth).await,
            (Part::Vocabulary, Depth::Contents) => self.queries.vocabularies.repair_wanted().await,
            (Part::Vocabulary, Depth::Names) => {
                // An operator installs it only once the network runs. `status` says if no party has it.
                if self.queries.vocabularies.lacks_a_file() {
                    _ = self.queries.vocabularies.repair_wanted().await;
                }
                Ok(())
            }
            (Part::Results, _) => self.queries.repair_tickets(depth).await.map(drop),
            (Part::Shares, Depth::Names) => self.shares.restore_needed().await,
            (Part::Shares, Depth::Contents) => self.shares.read_all().await.map(drop),
        }
    }

    /// The store has been emptied, in whole or in part, or an old copy is in its place. The party is rebuilt, as after a start.
    pub fn note_loss(&self) {
        tracing::warn!("the store has been emptied or replaced, or has lost files");
        self.losses.send_modify(|count| *count += 1);
    }

    /// Lists every part, and has the party rebuilt if a file is gone. A rebuild that is under way may have passed that file.
    /// Returns whether all files were listed.
    pub async fn take_stock(self: &Arc<Self>) -> Result<bool, StoreError> {
        let asked = Instant::now();
        let list = |part: Part| async move {
            let (this, mut listed) = (self.clone(), self.listed[part as usize].clone().lock_owned().await);
            // Many who ask share one listing. It goes on if they leave, so that a large store's loss is found too.
            let listing = tokio::spawn(async move {
                let began = Instant::now();
                if *listed < Some(asked) {
                    let Some(lacks_a_file) = this.lacks_a_file(part).await? else { return Ok(false) };
                    if lacks_a_file {
                        tracing::warn!(?part, "a file is missing");
                        this.note_loss();
                    }
                    *listed = Some(began);
                }
                Ok(true)
            });
            listing.await.unwrap_or(Err(StoreError::Inconsistent("was not listed to the end")))
        };
        join_all(PARTS.map(list)).await.into_iter().try_fold(true, |all, listed| Ok(listed? && all))
    }

    /// Why the network might not outlast the loss of another party's disks.
    pub fn rebuilding(&self) -> Option<String> {
        let why = "it is still fetching any files that it lacks, so no other party's disks may be replaced";
        let losses = *self.losses.borrow();
        (*self.whole_after.lock() != Some(losses)).then(|| why.into())
    }

    /// Reads every file now, and repairs the damaged ones. Returns the number of share objects.
    pub async fn scrub(self: Arc<Self>) -> Result<usize, Failure> {
        // The shares come last, since the tickets say which are wanted.
        try_join_all(small_parts().map(|part| self.repair(part, Depth::Contents))).await?;
        self.shares.read_all().await
    }

    pub async fn keep_whole(&self) -> Infallible {
        join(self.keep_rebuilding(), self.keep_scrubbing()).await.0
    }

    /// After a start, and after each loss.
    async fn keep_rebuilding(&self) -> Infallible {
        let mut losses = self.losses.subscribe();
        loop {
            let began_after = *losses.borrow_and_update();
            join_all(PARTS.map(|part| self.insist(part, Depth::Names))).await;
            *self.whole_after.lock() = Some(began_after);
            _ = losses.changed().await;
        }
    }

    /// Reads the log after a start, and all the small parts whenever the shares are read at leisure.
    async fn keep_scrubbing(&self) -> Infallible {
        self.insist(Part::Log, Depth::Contents).await;
        loop {
            sleep(SCRUB_PAUSE).await;
            self.shares.scrub_began.notified().await;
            let scrub = |part| async move {
                match (part, self.repair(part, Depth::Contents).await) {
                    (_, Ok(())) => {}
                    // It needs no other party, so the store has failed.
                    (Part::Log, Err(_)) => self.insist(part, Depth::Contents).await,
                    (_, Err(failure)) => {
                        tracing::warn!(?part, %failure, "the scrub has left a part for later")
                    }
                }
            };
            join_all(small_parts().map(scrub)).await;
        }
    }

    async fn insist(&self, part: Part, depth: Depth) {
        let mut pause = FIRST_PAUSE;
        while let Err(failure) = self.repair(part, depth).await {
            tracing::debug!(?part, %failure, "cannot repair a part of the store yet");
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
}

fn small_parts() -> impl Iterator<Item = Part> {
    PARTS.into_iter().filter(|&part| part != Part::Shares)
}
