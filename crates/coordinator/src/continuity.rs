//! Whether a party that was restored from a backup may answer researchers. `crates/store/README.md` has the argument.
//!
//! Each party's disks have a random *lineage*, which lasts while they have forgotten nothing that the party has confirmed.
//! A party notes the other two's, so its backup has them. An image of a disk has its lineage too, so only a coordinator
//! that has run since it was last caught up with the restored party is a *witness*. Two witnesses that still have their
//! lineages can tell it all that has happened since its backup. Otherwise only its operator can let it answer again.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use trefoil_protocol::retention::RetentionRequest;
use trefoil_store::catalog::{Catalog, Term};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Merge, Mirrored, StoreError, Versioned, decode, encode};
use trefoil_wire::{random_bytes, stretched};

use crate::ledger::Repair;
use crate::records::{Peer, Records};

pub(crate) const KEY: &str = "continuity";
/// The restores whose losses the operator has accepted. It is written without a term.
pub(crate) const ACCEPTED_KEY: &str = "accepted-restores";
/// For each hospital, the restores after which it has found its receipts upheld.
pub(crate) const UPHELD_PREFIX: &str = "upheld/";
const PERIOD: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// How long a request waits for the other parties' answers.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineages {
    own: Digest,
    /// Of the next party, and of the one after it.
    peers: [Option<Digest>; 2],
}

impl Lineages {
    fn new() -> Self {
        Self { own: Digest(random_bytes()), peers: [None; 2] }
    }

    /// What keeps the gap of a party with these lineages open, when the other two have `told` it this.
    fn awaited(&self, told: [Option<Testimony>; 2], is_caught_up: bool) -> Option<Awaited> {
        let has_lost =
            |at: usize| told[at].is_some_and(|it| it.lineage.is_none() || it.lineage != self.peers[at]);
        if has_lost(0) || has_lost(1) {
            Some(Awaited::Operator("another party has gone back or lost its disks too"))
        } else if told.iter().flatten().any(|it| !it.witnessed.as_flattened().contains(&Some(self.own))) {
            Some(Awaited::Operator(
                "another party has restarted meanwhile, perhaps from an image of its disks",
            ))
        } else {
            (!is_caught_up || told.iter().any(Option::is_none)).then_some(Awaited::Witnesses)
        }
    }
}

/// The time of which a restored party knows nothing, in seconds since 1970.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    /// When the backup was taken.
    pub from_s: u64,
    /// When it was restored.
    pub until_s: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    lineages: Versioned<Lineages>,
    /// One for each restore, under a random name.
    gaps: BTreeMap<Digest, Gap>,
    closed: BTreeSet<Digest>,
}

impl Merge for Record {
    fn merge(&mut self, other: Self) {
        self.lineages.merge(other.lineages);
        self.gaps.extend(other.gaps);
        self.closed.extend(other.closed);
    }
}

impl Record {
    fn new() -> Self {
        Self {
            lineages: Versioned::after(None, Lineages::new()),
            gaps: BTreeMap::new(),
            closed: BTreeSet::new(),
        }
    }

    /// Reads it beside a running coordinator.
    pub async fn read(catalog: &dyn Catalog, store: &str) -> Result<Option<Self>, StoreError> {
        Ok(Mirrored::<Self>::peek(catalog, store, KEY).await?.remove(""))
    }

    /// Gives restored disks the record that their backup has, with one more gap.
    pub async fn restore(
        backed_up: Option<Self>,
        gap: Gap,
        term: Arc<Term>,
        store: &str,
    ) -> Result<(), StoreError> {
        let mut record = backed_up.unwrap_or_else(Self::new);
        record.gaps.insert(Digest(random_bytes()), gap);
        Mirrored::open(term, store, KEY).await?.put("", record).await
    }

    /// Spans all the gaps that are not closed.
    pub fn open_gap(&self) -> Option<Gap> {
        let open = self.gaps.iter().filter(|(name, _)| !self.closed.contains(name)).map(|(_, gap)| *gap);
        open.reduce(|a, b| Gap { from_s: a.from_s.min(b.from_s), until_s: a.until_s.max(b.until_s) })
    }

    fn open_restores(&self) -> BTreeSet<Digest> {
        self.gaps.keys().filter(|name| !self.closed.contains(name)).copied().collect()
    }

    /// Those of the `hospitals` that have not said, since the last restore, that their receipts are upheld.
    pub async fn silent(&self, catalog: &dyn Catalog, hospitals: &[u32]) -> Result<Vec<u32>, StoreError> {
        let mut silent = Vec::new();
        for &hospital in hospitals {
            let said = catalog.get(&format!("{UPHELD_PREFIX}{hospital}")).await?;
            if !self.open_restores().is_subset(&said.as_deref().and_then(decode).unwrap_or_default()) {
                silent.push(hospital);
            }
        }
        Ok(silent)
    }

    /// Has the coordinator close these gaps, now or when it starts.
    pub async fn accept_gaps(&self, catalog: &dyn Catalog) -> Result<(), StoreError> {
        let names = encode(&BTreeSet::from_iter(self.gaps.keys()));
        catalog.swap(&[], &[(ACCEPTED_KEY, Some(&names))]).await.map(drop)
    }
}

/// The latest lineages of each other party, the newest first. A party may be started on empty disks before it is restored.
type Witnessed = [[Option<Digest>; 4]; 2];

/// What one party tells another.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Testimony {
    /// Its own, unless it has a gap.
    lineage: Option<Digest>,
    /// Those that this process has seen while it was caught up.
    witnessed: Witnessed,
}

/// A coordinator's care of that record.
pub struct Continuity {
    term: Arc<Term>,
    stored: Mirrored<Record>,
    awaited: parking_lot::Mutex<Awaited>,
    /// As in the [`Testimony`]. It is never stored, so no old disk brings it back.
    witnessed: parking_lot::Mutex<Witnessed>,
}

/// What keeps a gap open.
enum Awaited {
    Witnesses,
    /// For this reason.
    Operator(&'static str),
    Timelines,
}

impl Continuity {
    pub(crate) async fn open(term: Arc<Term>, store: &str) -> Result<Self, StoreError> {
        Ok(Self {
            stored: Mirrored::open(term.clone(), store, KEY).await?,
            term,
            awaited: Awaited::Witnesses.into(),
            witnessed: Default::default(),
        })
    }

    /// For another party.
    pub(crate) fn testimony(&self) -> Testimony {
        let whole = self.stored.get("").filter(|record| record.open_gap().is_none());
        Testimony {
            lineage: whole.map(|record| record.lineages.value.own),
            witnessed: *self.witnessed.lock(),
        }
    }

    /// Their names are random, so no statement from before a restore has them all.
    pub(crate) fn open_restores(&self) -> BTreeSet<Digest> {
        self.stored.get("").map(|record| record.open_restores()).unwrap_or_default()
    }

    /// Keeps a hospital's last statement for `trefoil reopen`. One that names no restore takes the earlier one back.
    pub(crate) async fn note_upheld(
        &self,
        hospital: u32,
        restores: &BTreeSet<Digest>,
    ) -> Result<(), Failure> {
        let open = self.open_restores();
        if !open.is_empty() {
            let upheld = encode(&(restores & &open));
            self.term.write(&[(&format!("{UPHELD_PREFIX}{hospital}"), Some(&upheld))]).await?;
        }
        Ok(())
    }

    /// Why this party answers no researcher, if it has a gap.
    pub(crate) fn obstacle(&self) -> Option<String> {
        self.stored.get("")?.open_gap()?;
        let why = match *self.awaited.lock() {
            Awaited::Witnesses => "has yet to learn from both other parties what has happened since",
            Awaited::Operator(why) => &format!("{why}; its operator must run `trefoil reopen`"),
            Awaited::Timelines => {
                "lacks the newest timelines; they are fetched, or merged anew once no batch is lost"
            }
        };
        Some(format!("no query is answered, since it was restored from a backup, and {why}"))
    }

    /// Must return `Ok` before a query is admitted, or a stored result is given out.
    pub(crate) async fn await_no_gap(&self) -> Result<(), Failure> {
        let deadline = Instant::now() + stretched(WITNESS_TIMEOUT);
        while let Some(why) = self.obstacle() {
            if matches!(*self.awaited.lock(), Awaited::Operator(_)) || Instant::now() > deadline {
                return Err(Failure::Unavailable(why));
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// `is_caught_up` tells whether this party has compared its log, its records and its audit log with both others'.
    pub(crate) async fn keep_tracking(
        &self,
        records: &Records,
        repair: &Repair,
        is_caught_up: impl Fn() -> bool,
    ) -> Infallible {
        let peers = [0, 1].map(|index| records.peer(index));
        loop {
            match self.update(&peers, repair, is_caught_up()).await {
                Ok(false) => sleep(RETRY_PAUSE).await,
                Ok(true) => {
                    sleep(PERIOD).await;
                    _ = self.stored.mend().await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot note the parties' lineages");
                    sleep(PERIOD).await;
                }
            }
        }
    }

    /// Returns whether there is nothing left to wait for.
    async fn update(
        &self,
        peers: &[Peer; 2],
        repair: &Repair,
        is_caught_up: bool,
    ) -> Result<bool, StoreError> {
        let Some(mut record) = self.stored.get("") else {
            return self.stored.put("", Record::new()).await.map(|()| false);
        };
        let ask = async |peer: &Peer| peer.ask::<Testimony>(&RetentionRequest::Lineage).await.ok();
        let (told, mut lineages) =
            (<[_; 2]>::from(join(ask(&peers[0]), ask(&peers[1])).await), record.lineages.value);
        if record.open_gap().is_some() {
            let accepted = self.term.catalog().get(ACCEPTED_KEY).await?;
            record
                .closed
                .extend(accepted.as_deref().and_then(decode::<BTreeSet<Digest>>).unwrap_or_default());
            if record.open_gap().is_none() {
                // Backups of different snapshots have no timeline in common.
                if !matches!(repair.lacks_newest().await, Ok(false)) {
                    *self.awaited.lock() = Awaited::Timelines;
                    return Ok(false);
                }
                lineages = Lineages::new();
            } else if let Some(awaited) = lineages.awaited(told, is_caught_up) {
                *self.awaited.lock() = awaited;
                return Ok(false);
            } else {
                record.closed.extend(record.gaps.keys());
            }
        }
        let witnessed = self.witness(told.map(|told| told?.lineage.filter(|_| is_caught_up)));
        lineages.peers = [0, 1].map(|at| witnessed[at].or(lineages.peers[at]));
        if lineages != record.lineages.value {
            record.lineages = Versioned::after(Some(&record.lineages), lineages);
        }
        self.stored.put("", record).await?;
        Ok(!witnessed.contains(&None))
    }

    /// Notes the lineages that were `seen` just now, and returns the newest that this process has witnessed.
    fn witness(&self, seen: [Option<Digest>; 2]) -> [Option<Digest>; 2] {
        let mut witnessed = self.witnessed.lock();
        let before = *witnessed;
        for (latest, seen) in witnessed.iter_mut().zip(seen) {
            if seen.is_some() && seen != latest[0] {
                latest.rotate_right(1);
                latest[0] = seen;
            }
        }
        let newest = witnessed.map(|latest| latest[0]);
        if *witnessed != before && !newest.contains(&None) {
            tracing::info!("can vouch for either other party after a restore");
        }
        newest
    }
}
