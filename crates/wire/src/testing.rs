//! Three authorities and their network, for this crate's tests.

use crate::*;

pub struct World {
    authorities: [Authority; PARTIES],
    pub network: Network,
}

impl World {
    /// Every party claims to be at `coordinators`.
    pub fn new(coordinators: Vec<String>) -> Self {
        let authorities: [_; PARTIES] = std::array::from_fn(Authority::generate);
        let parties = authorities.each_ref().map(|authority| {
            PartyInfo::new(authority.root().unwrap(), PrivateKey::generate().public(), coordinators.clone())
        });
        let policy = Policy::guarded(11);
        Self {
            authorities,
            network: Network {
                upload_window: None,
                hospitals: vec![1, 2],
                schema: String::new(),
                capacities: Vec::new(),
                policy,
                links: Default::default(),
                parties,
            },
        }
    }

    pub fn credential(&self, party: Party, role: Role) -> Credential {
        self.authorities[party].enrol_node(role).unwrap()
    }

    pub fn registrar(&self, party: Party) -> Registrar {
        let key = PrivateKey::generate();
        Registrar::new(party, &key, self.authorities[party].certify_registrar(&key).unwrap())
    }

    pub fn revoke(&self, party: Party, key: PublicKey) -> Revocation {
        Revocation::new(&self.authorities[party], key)
    }

    pub fn node(&self, party: Party, role: Role) -> Endpoint {
        let credential = self.credential(party, role);
        Endpoint::node(&self.network, &credential, Shaping { delay_ms: 1.0, bandwidth_mbit: None }).unwrap()
    }

    /// A profile that has been through its file format.
    pub fn profile(&self, role: Role) -> Profile {
        let profile = Profile::enrol(role, &self.authorities, &self.network).unwrap();
        toml::from_str(&toml::to_string(&profile).unwrap()).unwrap()
    }
}
