//! Keys and settings for a whole network on one machine.
//!
//! One process makes all three parties' keys here, which is what a real network must never do.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_store::Servers;
use trefoil_wire::{
    Authority, Budget, Network, PARTIES, Party, PartyInfo, Policy, PrivateKey, Profile, Role, Shaping,
    Steward, Terms, WireError, random_bytes,
};

use crate::{Config, CoordinatorConfig, Duty, WorkerConfig};

/// Below the ports that the system hands out, so that no connection takes a coordinator's while it is down.
const PORTS: std::ops::Range<u16> = 10_000..32_000;
/// As long as the longest test may run.
const PORT_MARK_LIFE: Duration = Duration::from_secs(1200);

/// The name of a guarded network's one steward.
pub const STEWARD: &str = "steward";

/// A network with all its keys. Keep it, to start the same network again.
#[derive(Clone, Serialize, Deserialize)]
pub struct DevNetwork {
    /// The public part.
    pub network: Network,
    /// Each party's etcd and S3 server, in place of the embedded catalog and store.
    pub servers: Option<[Servers; PARTIES]>,
    authorities: [Authority; PARTIES],
    signing_keys: [PrivateKey; PARTIES],
    /// The key of the steward named [`STEWARD`].
    #[serde(default = "PrivateKey::generate")]
    steward_key: PrivateKey,
}

impl DevNetwork {
    /// Fresh keys, and free loopback ports for `coordinators` coordinators in each party.
    pub fn generate(
        schema: String,
        hospitals: u32,
        mut policy: Policy,
        coordinators: usize,
    ) -> Result<Self, WireError> {
        let authorities: [_; PARTIES] = std::array::from_fn(Authority::generate);
        let signing_keys: [_; PARTIES] = std::array::from_fn(|_| PrivateKey::generate());
        let mut taken = Vec::new();
        let [a, b, c] = std::array::from_fn(|party| -> Result<_, WireError> {
            let addresses = (0..coordinators).map(|_| free_address(&mut taken).map(|it| it.to_string()));
            let addresses = addresses.collect::<Result<_, _>>()?;
            Ok(PartyInfo::new(authorities[party].root()?, signing_keys[party].public(), addresses))
        });
        let steward_key = PrivateKey::generate();
        if let Policy::Guarded(rules) = &mut policy {
            rules.stewards.push(Steward { name: STEWARD.to_owned(), key: steward_key.public() });
        }
        let network = Network {
            upload_window: None,
            hospitals: (1..=hospitals).collect(),
            schema,
            capacities: Vec::new(),
            policy,
            links: Default::default(),
            parties: [a?, b?, c?],
        };
        Ok(Self { network, servers: None, authorities, signing_keys, steward_key })
    }

    /// The same network with etcd and S3 servers, on free ports. The caller runs them.
    pub fn with_servers(self) -> Result<Self, WireError> {
        let coordinators = self.network.parties.iter().flat_map(|party| &party.coordinators);
        let mut taken = coordinators.map(TcpListener::bind).collect::<Result<_, _>>()?;
        let [a, b, c] = [(); PARTIES].map(|()| Servers::new(|| free_address(&mut taken).map(|it| it.port())));
        Ok(Self { servers: Some([a?, b?, c?]), ..self })
    }

    /// The root key of `party`.
    pub fn authority(&self, party: Party) -> &Authority {
        &self.authorities[party]
    }

    /// A new client's credentials.
    pub fn profile(&self, role: Role) -> Result<Profile, WireError> {
        Profile::enrol(role, &self.authorities, &self.network)
    }

    /// The credentials of the network's steward.
    pub fn steward(&self) -> Result<Profile, WireError> {
        let role = Role::Steward(STEWARD.to_owned());
        Profile::enrol_key(role, self.steward_key.clone(), &self.authorities, &self.network)
    }

    /// A new researcher whose study may ask for any aggregate, with a budget that no benchmark reaches.
    pub fn approved(&self, researcher: &str) -> Result<Profile, WireError> {
        let terms = Terms {
            study: "development".to_owned(),
            steward: STEWARD.to_owned(),
            researcher: researcher.to_owned(),
            template: None,
            until_s: u32::MAX.into(),
            budget: Budget { query_bits: 1 << 48, day_bits: 1 << 60 },
        };
        let approvals = vec![terms.sign(&self.steward_key)];
        Ok(Profile { approvals, ..self.profile(Role::Researcher(researcher.to_owned()))? })
    }

    /// Settings for coordinator number `index` of `party`, whose store and catalog are in `party_dir`.
    pub fn coordinator(&self, party: Party, index: usize, party_dir: &Path) -> Result<Config, WireError> {
        let address = self.network.parties[party].coordinators.get(index);
        let listen = address.and_then(|address| address.parse().ok());
        let duty = Duty::Coordinator(CoordinatorConfig {
            name: format!("coordinator-{index}"),
            listen: listen
                .ok_or_else(|| WireError::Credentials(format!("coordinator {index} has no port")))?,
            catalog: self.location(party, Servers::catalog, &party_dir.join("catalog")),
            signing_key: self.signing_keys[party].clone(),
            registrar: None,
            quota: Default::default(),
            retention: Default::default(),
            vocabularies: Some(party_dir.join("vocabularies")),
            timers: Default::default(),
        });
        self.node(party, Role::Coordinator, duty, party_dir)
    }

    /// Settings for a worker of `party`, whose store is in `party_dir`.
    pub fn worker(
        &self,
        party: Party,
        cores: usize,
        memory_mib: u64,
        party_dir: &Path,
    ) -> Result<Config, WireError> {
        let host = Ipv4Addr::LOCALHOST.into();
        let duty = Duty::Worker(WorkerConfig {
            host,
            gate_port: 0,
            fetch_port: 0,
            cores,
            memory_mib,
            link_mbit: None,
        });
        self.node(party, Role::Worker, duty, party_dir)
    }

    fn location(&self, party: Party, served: fn(&Servers) -> String, embedded: &Path) -> String {
        self.servers
            .as_ref()
            .map_or_else(|| embedded.display().to_string(), |servers| served(&servers[party]))
    }

    fn node(&self, party: Party, role: Role, duty: Duty, party_dir: &Path) -> Result<Config, WireError> {
        Ok(Config {
            store: self.location(party, Servers::store, &party_dir.join("store")),
            revoked: None,
            duty,
            credential: self.authorities[party].enrol_node(role)?,
            shaping: Shaping::default(),
            network: self.network.clone(),
        })
    }
}

/// A port that no other local network has been given, and that no outgoing connection takes while its node is down.
pub fn free_port() -> Result<u16, WireError> {
    Ok(free_address(&mut Vec::new())?.port())
}

/// Finds a free port, and holds it in `taken` so that it is not found twice.
fn free_address(taken: &mut Vec<TcpListener>) -> Result<SocketAddr, WireError> {
    let draw = || PORTS.start + u16::from_le_bytes(random_bytes()) % (PORTS.end - PORTS.start);
    let any_port = || (0..100).map(|_| draw()).find(|&port| set_aside(port)).unwrap_or_else(draw);
    let bind = || TcpListener::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, any_port())));
    let listener = (0..100).find_map(|_| bind().ok()).map_or_else(bind, Ok)?;
    let address = listener.local_addr()?;
    taken.push(listener);
    Ok(address)
}

/// A port looks free until its node starts, and whenever that is down. So local networks leave each other
/// a mark on the ports that they take. Returns whether this one had none.
fn set_aside(port: u16) -> bool {
    let folder = std::env::temp_dir().join("trefoil-ports");
    let mark = folder.join(port.to_string());
    let age = mark.metadata().and_then(|mark| mark.modified()).map(|made| made.elapsed().unwrap_or_default());
    let is_free = !age.is_ok_and(|age| age < PORT_MARK_LIFE);
    if is_free {
        // Without the mark, a clash is only more likely.
        _ = std::fs::create_dir_all(&folder).and_then(|()| std::fs::write(&mark, "taken"));
    }
    is_free
}
