//! Keys and settings for a whole network on one machine.
//!
//! One process makes all three parties' keys here, which is what a real network must never do.

use std::net::Ipv4Addr;
use std::path::Path;

use serde::{Deserialize, Serialize};
use trefoil_store::Servers;
use trefoil_wire::{
    Authority, Budget, Network, PARTIES, Party, PartyInfo, Policy, PrivateKey, Profile, Role, Shaping,
    Steward, Terms, WireError, ports,
};

use crate::{Config, CoordinatorConfig, Duty, WorkerConfig};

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
    /// Fresh keys, and loopback ports for `coordinators` coordinators in each party. They are reserved until this process ends.
    pub fn generate(
        schema: String,
        hospitals: u32,
        policy: Policy,
        coordinators: usize,
    ) -> Result<Self, WireError> {
        Self::generate_for(&ports::this_process(), schema, hospitals, policy, coordinators)
    }

    /// The same with ports that are reserved for as long as `owner` exists, such as the network's folder.
    pub fn generate_for(
        owner: &Path,
        schema: String,
        hospitals: u32,
        mut policy: Policy,
        coordinators: usize,
    ) -> Result<Self, WireError> {
        let authorities: [_; PARTIES] = std::array::from_fn(Authority::generate);
        let signing_keys: [_; PARTIES] = std::array::from_fn(|_| PrivateKey::generate());
        let address = |_| ports::reserve(owner).map(|port| format!("{}:{port}", Ipv4Addr::LOCALHOST));
        let [a, b, c] = std::array::from_fn(|party| -> Result<_, WireError> {
            let addresses = (0..coordinators).map(address).collect::<Result<_, _>>()?;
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

    /// The same network with etcd and S3 servers, on ports that are reserved for `owner`. The caller runs them.
    pub fn with_servers(self, owner: &Path) -> Result<Self, WireError> {
        let [a, b, c] = [(); PARTIES].map(|()| Servers::new(owner));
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
            seaweedfs: self.servers.as_ref().map(|servers| servers[party].seaweedfs()),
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

/// A port that is reserved until this process ends.
pub fn free_port() -> Result<u16, WireError> {
    Ok(ports::reserve(&ports::this_process())?)
}
