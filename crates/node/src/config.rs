//! What one node is told when it starts.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use trefoil_wire::{Credential, Endpoint, Network, PrivateKey, Shaping, WireError};

/// All that a node needs. It holds private keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The party's object store: a folder, or the URL of an S3 bucket.
    pub store: String,
    /// The file that lists the keys which it must not talk to.
    pub revoked: Option<PathBuf>,
    /// What the node does.
    pub duty: Duty,
    /// Its key and certificate, which name its party.
    pub credential: Credential,
    /// Imitated distance between the parties.
    #[serde(default)]
    pub shaping: Shaping,
    /// The network that it belongs to.
    pub network: Network,
}

impl Config {
    /// The node's way to its peers, which refuses revoked keys.
    pub fn endpoint(&self) -> Result<Endpoint, WireError> {
        Endpoint::node_with_revocations(&self.network, &self.credential, self.shaping, self.revoked.clone())
    }
}

/// The two kinds of node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[expect(clippy::large_enum_variant, reason = "a process has one")]
pub enum Duty {
    /// Takes uploads and queries, once it is elected.
    Coordinator(CoordinatorConfig),
    /// Runs tasks.
    Worker(WorkerConfig),
}

/// A coordinator's own settings.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorConfig {
    /// Tells it from the party's other coordinators, and stays the same when it restarts.
    pub name: String,
    /// Where it listens. The network file says how others get there.
    pub listen: SocketAddr,
    /// The party's catalog: a folder, or the URLs of etcd's members with commas between them.
    pub catalog: String,
    /// Signs snapshots for the party.
    pub signing_key: PrivateKey,
    /// The certificate of its registrar, in PEM. With one, members enrol and renew without the root. There is none unless
    /// the operator asks, since these settings can then make clients. Ask if members are many (`journal/invitations.md`).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registrar: Option<String>,
    /// How much each researcher may ask.
    #[serde(default)]
    pub quota: Quota,
    /// How much it keeps for researchers.
    #[serde(default)]
    pub retention: Retention,
    /// The folder for vocabularies. By default it is in the user's cache.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vocabularies: Option<PathBuf>,
    /// If the store is SeaweedFS, where that can be made to erase. Without it, no erasure is confirmed there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seaweedfs: Option<trefoil_store::SeaweedFs>,
    /// How long its slow timers run.
    #[serde(default, skip_serializing_if = "Timers::is_default")]
    pub timers: Timers,
}

/// A coordinator's slow timers, in seconds. Tests shorten them. No acknowledged batch depends on their length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timers {
    /// An upload or a withdrawal that its hospital has not asked about for this long is neither merged nor signed.
    pub abandon_s: u32,
    /// How long shares are kept that nobody has a use for, in case their upload or merge is resumed.
    pub grace_s: u32,
    /// How often to look for such shares.
    pub sweep_s: u32,
    /// How long another party's word can put off the erasure of a withdrawn batch.
    pub erasure_s: u32,
    /// From a start to the first scrub.
    pub first_scrub_s: u32,
    /// From one scrub to the next.
    pub scrub_s: u32,
    /// After how many snapshots a page of the log moves to the store, if not 64.
    pub log_page_entries: Option<NonZeroU16>,
}

impl Timers {
    /// As a real network has them.
    pub const DEFAULT: Self = Self {
        abandon_s: 3600,
        grace_s: 300,
        sweep_s: 30,
        erasure_s: 60,
        first_scrub_s: 3600,
        scrub_s: 24 * 3600,
        log_page_entries: None,
    };

    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Default for Timers {
    fn default() -> Self {
        Self::DEFAULT
    }
}

/// How many queries a party takes from a researcher in any 24 hours. Refused ones count too, or the policy could
/// be probed for nothing. Each party sets its own, and the strictest binds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    /// With none, there is no limit.
    pub queries_per_day: Option<usize>,
    /// Other limits, by researcher's name.
    #[serde(default)]
    pub exceptions: BTreeMap<String, usize>,
}

/// The bounds on what a party keeps at researchers' request. Each party sets its own, and the strictest binds.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retention {
    /// The room in the store for retained snapshots. By default they take no more than a folder has left free, and have
    /// no such bound in S3.
    pub snapshots_mib: Option<u64>,
    /// The most retained snapshots, if their number is bounded too.
    pub snapshots: Option<usize>,
    /// The most that one researcher may hold.
    pub snapshots_each: usize,
    /// The longest hold. It can be renewed.
    pub snapshot_days: u32,
    /// The most detached queries of one researcher, running or waiting to be fetched.
    pub results_each: usize,
    /// How long after its start a detached query is deleted.
    pub result_days: u32,
    /// The room in the store for the checkpoints of running queries. By default it is 30% of a folder's free space,
    /// and has no bound in S3.
    pub checkpoints_mib: Option<u64>,
    /// The room in the store for one researcher's saved tables. By default it is 4 GiB.
    pub tables_mib: Option<u64>,
    /// The most padded rows of one hospital, if they are bounded.
    pub hospital_rows: Option<usize>,
}

impl Retention {
    /// See the field.
    pub fn tables_mib(&self) -> u64 {
        self.tables_mib.unwrap_or(4096)
    }
}

impl Default for Retention {
    fn default() -> Self {
        Self {
            snapshots_mib: None,
            snapshots: None,
            snapshots_each: 2,
            snapshot_days: 730,
            results_each: 32,
            result_days: 7,
            checkpoints_mib: None,
            tables_mib: None,
            hospital_rows: None,
        }
    }
}

/// A worker's own settings.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkerConfig {
    /// This machine's address, as the workers of all three parties reach it.
    pub host: IpAddr,
    /// For the other parties' workers. With 0, any free port.
    #[serde(default)]
    pub gate_port: u16,
    /// For this party's workers. With 0, any free port.
    #[serde(default)]
    pub fetch_port: u16,
    /// The processors that it can count on. Work is shared out in proportion.
    pub cores: usize,
    /// For plans, tasks, their outputs, and the cache of stored planes. The process stays within a quarter more and 512 MiB.
    pub memory_mib: u64,
    /// What it can send to each other party, in Mbit/s. If it is told, urgent queries get the links first.
    #[serde(default)]
    pub link_mbit: Option<u32>,
}
