//! How a party is, as its coordinator tells anyone who is enrolled.

use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trefoil_store::BatchName;
use trefoil_wire::{Endpoint, Links, PARTIES, Party, Service, WireError, Zeros, stretched};

use crate::links::ImpairedLink;
use crate::schedule::WorkerId;
use crate::schema::SchemaChange;

/// One party's view. All of it is public.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Encode, Decode)]
#[serde(remote = "Self")]
#[cbor(map)]
pub struct Status {
    /// The name of the coordinator in charge.
    #[n(0)]
    pub coordinator: String,
    /// Its release of the program.
    #[n(1)]
    pub release: String,
    /// The [`trefoil_wire::engine`] of that release.
    #[n(2)]
    pub engine: u32,
    /// Whether nothing is known to be in the way: the scheduler hears from all three parties, they have workers that
    /// reach each other, every probe is answered, and the self-test, if there is one, has passed.
    #[n(3)]
    pub ready: bool,
    /// What the researcher who asks has spent in 24 hours: under each study, and in self-service.
    #[n(4)]
    pub spent_bits: Vec<(Option<String>, u64)>,
    /// The number of the party's newest snapshot.
    #[n(5)]
    pub snapshot: u64,
    /// When that was made, in seconds since 1970.
    #[n(6)]
    pub snapshot_time_s: Option<u64>,
    /// Each table's padded rows in it.
    #[n(7)]
    pub table_rows: Vec<usize>,
    /// The version of the schema that it is stored under.
    #[n(8)]
    pub schema_version: u32,
    /// Whether the party's network file asks for another.
    #[n(9)]
    pub schema_change: SchemaChange,
    /// What it plans by. While the parties' differ, so may their plans.
    #[n(10)]
    pub planning_terms: PlanningTerms,
    /// The party's workers.
    #[n(11)]
    pub workers: Vec<WorkerStatus>,
    /// Workers that have died or been cut off within the last hour, and have not come back.
    #[n(12)]
    pub lost_workers: Vec<SocketAddr>,
    /// Queries that run or wait.
    #[n(13)]
    pub queries: usize,
    /// Batch checks and merges that run or wait.
    #[n(14)]
    pub background_jobs: usize,
    /// Batches and withdrawals that have arrived in full, and are in no snapshot yet.
    #[n(15)]
    pub uploads: usize,
    /// How long the oldest of them has waited, in seconds.
    #[n(16)]
    pub upload_wait_s: u64,
    /// How soon the party's coordinator is answered by all that it depends on.
    #[n(17)]
    pub probes: Probes,
    /// How many of each party's revocations it knows.
    #[n(18)]
    pub revoked_keys: [usize; PARTIES],
    /// The lines of its list of revoked keys that count for nothing.
    #[n(19)]
    pub revocation_faults: Vec<String>,
    /// How many share objects, or parts of large ones, this coordinator has lent to each party.
    #[n(20)]
    pub lent_objects: [u64; PARTIES],
    /// The other parties' standbys. Only a coordinator in charge can be asked, so they speak through this one.
    #[n(21)]
    pub standbys: Vec<Standby>,
    /// The last self-test, if it is recent.
    #[n(22)]
    pub self_test: Option<SelfTest>,
    /// Why the party's store may lose writes that it has acknowledged.
    #[n(23)]
    pub store_warnings: Vec<String>,
    /// What keeps the party, one of its workers or a job from working, and what its operator can do.
    #[n(24)]
    pub obstacles: Vec<String>,
    /// What it should hold, and neither it nor the other holder has.
    #[n(25)]
    pub losses: Losses,
    /// The failed proofs that the party has seen and its operator has not acknowledged, newest last.
    #[n(26)]
    pub alarms: Vec<String>,
}

trefoil_wire::message!(to_client Status);

/// What a query's plan depends on in a party's network file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct PlanningTerms {
    /// The least cell and who is shown zeros, unless the network is open.
    #[n(0)]
    pub disclosure: Option<(u32, Zeros)>,
    /// The links between the parties.
    #[n(1)]
    pub links: Links,
}

/// What both holders of some share have lost.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Losses {
    /// Batches whose raw shares are incomplete.
    #[n(0)]
    pub batches: Vec<BatchName>,
    /// The newest snapshot and kept ones, if their timelines are incomplete.
    #[n(1)]
    pub snapshots: Vec<u64>,
}

/// The milliseconds that a small question takes, as the median of the last few; or why the last one failed.
/// `None` if none has been asked.
pub type Probe = Option<Result<f64, String>>;

/// What a coordinator depends on.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Probes {
    /// The round trip to each other party's coordinator.
    #[n(0)]
    pub links: [Probe; PARTIES],
    /// A read from the party's object store.
    #[n(1)]
    pub store: Probe,
    /// A read from its catalog.
    #[n(2)]
    pub catalog: Probe,
}

impl Probes {
    /// Each, with what it is of.
    pub fn all(&self) -> impl Iterator<Item = (Dependency, &Probe)> {
        let links = self.links.iter().enumerate().map(|(party, probe)| (Dependency::Party(party), probe));
        links.chain([(Dependency::Store, &self.store), (Dependency::Catalog, &self.catalog)])
    }

    /// Whether none has failed.
    pub fn are_answered(&self) -> bool {
        self.all().all(|(_, probe)| !matches!(probe, Some(Err(_))))
    }
}

/// Something that a coordinator must reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum Dependency {
    #[n(0)]
    Party(#[n(0)] Party),
    #[n(1)]
    Store,
    #[n(2)]
    Catalog,
}

impl fmt::Display for Dependency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Party(party) => write!(f, "party {party}"),
            Self::Store => f.write_str("its store"),
            Self::Catalog => f.write_str("its catalog"),
        }
    }
}

/// A coordinator that is not in charge, by its own account.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Standby {
    #[n(0)]
    pub party: Party,
    #[n(1)]
    pub name: String,
    /// What it cannot reach.
    #[n(2)]
    pub missing: BTreeSet<Dependency>,
}

/// Real work, done to see whether it can be.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct SelfTest {
    /// A small query on the newest snapshot, at all three parties. `None` if it was known not to get through.
    #[n(0)]
    pub query: Probe,
    /// A durable write to the party's object store, which is read back.
    #[n(1)]
    pub store: Probe,
    /// A write to its catalog.
    #[n(2)]
    pub catalog: Probe,
}

impl SelfTest {
    /// After this long a step has failed.
    pub const TIMEOUT: Duration = Duration::from_secs(8);

    /// Each step, with its name.
    pub fn steps(&self) -> [(&'static str, &Probe); 3] {
        [("query", &self.query), ("store", &self.store), ("catalog", &self.catalog)]
    }

    pub fn has_passed(&self) -> bool {
        self.steps().iter().all(|(_, step)| matches!(step, Some(Ok(_))))
    }
}

/// One worker, as its coordinator sees it.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct WorkerStatus {
    /// Where it takes gate traffic.
    #[n(0)]
    pub address: SocketAddr,
    /// Tells it from earlier workers at that address.
    #[n(1)]
    pub run: u64,
    /// The processors that it counts on.
    #[n(2)]
    pub cores: usize,
    /// Whether it has missed heartbeats.
    #[n(3)]
    pub suspected: bool,
    /// Whether it has been told to stop, and is finishing what it has.
    #[n(4)]
    pub draining: bool,
    /// Whether several of its attempts have lately failed on its store, or by its own fault.
    #[n(5)]
    pub failing: bool,
    /// The attempts that it runs now.
    #[n(6)]
    pub attempts: usize,
    /// How fast it has been of late.
    #[n(7)]
    pub pace: Pace,
    /// Its links that are dead or slow.
    #[n(8)]
    pub impaired_links: Vec<ImpairedLink>,
}

/// The time that gates took, less all waiting for other parties. The three workers of an attempt do the same work
/// and end together, so it is this that tells which of them held the others up. Old attempts fade from both sums.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Pace {
    /// Measured.
    #[n(0)]
    pub taken_s: f64,
    /// What the plans expected.
    #[n(1)]
    pub planned_s: f64,
}

impl Pace {
    /// Less work than this is mostly noise.
    const TELLING_S: f64 = 0.5;

    /// The time taken for each unit of planned time, if there has been enough work to tell.
    pub fn ratio(self) -> Option<f64> {
        (self.planned_s >= Self::TELLING_S).then(|| self.taken_s / self.planned_s)
    }
}

impl WorkerStatus {
    pub fn id(&self) -> WorkerId {
        WorkerId { run: self.run, socket: self.address }
    }

    /// `working`, `suspected` or `draining`.
    pub fn state(&self) -> &'static str {
        match (self.suspected, self.draining) {
            (true, _) => "suspected",
            (false, true) => "draining",
            (false, false) => "working",
        }
    }
}

impl Status {
    /// Asks the coordinator of `party` for what it knows already.
    pub async fn ask(endpoint: &Endpoint, party: Party, timeout: Duration) -> Result<Self, WireError> {
        let ask = async { endpoint.connect_coordinator(party, Service::Status).await?.receiver.recv().await };
        tokio::time::timeout(stretched(timeout), ask).await?
    }

    /// The number of the newest snapshot, if all three parties report the same one and have no change or job under way.
    pub async fn settled_snapshot(endpoint: &Endpoint) -> Option<u64> {
        let mut numbers = BTreeSet::new();
        for party in 0..PARTIES {
            let status = Self::ask(endpoint, party, SelfTest::TIMEOUT).await.ok()?;
            let is_idle =
                status.uploads + status.background_jobs == 0 && status.schema_change != SchemaChange::Pending;
            numbers.insert(is_idle.then_some(status.snapshot)?);
        }
        numbers.pop_first().filter(|_| numbers.is_empty())
    }

    /// Has it make a self-test first, after any that is under way.
    pub async fn test(endpoint: &Endpoint, party: Party, timeout: Duration) -> Result<Self, WireError> {
        let dial = endpoint.connect_coordinator(party, Service::SelfTest);
        let mut channel = tokio::time::timeout(stretched(timeout), dial).await??;
        // A status is short, so no message in transit draws this out.
        tokio::time::timeout(stretched(timeout + 2 * SelfTest::TIMEOUT), channel.receiver.recv()).await?
    }

    /// That of all the party's workers together.
    pub fn pace(&self) -> Pace {
        let sum = |of: fn(&Pace) -> f64| self.workers.iter().map(|worker| of(&worker.pace)).sum();
        Pace { taken_s: sum(|pace| pace.taken_s), planned_s: sum(|pace| pace.planned_s) }
    }
}
