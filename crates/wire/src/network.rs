//! The public description of a network, and a client's credentials for it.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Approval, Authority, PARTIES, Policy, PrivateKey, PublicKey, Role, WireError};

/// All that is public about a network. Every node and client holds a copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    /// The numbers of the member hospitals, ascending.
    pub hospitals: Vec<u32>,
    /// The tables, as SQL.
    pub schema: String,
    /// What results may disclose.
    pub policy: Policy,
    /// The three parties.
    pub parties: [PartyInfo; PARTIES],
}

/// How to know a party, and where to find it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PartyInfo {
    /// The root certificate, in PEM.
    pub root: String,
    /// Checks the party's signatures on snapshots.
    pub signing_key: PublicKey,
    /// `host:port` of the coordinator and of its standbys. Only the one in charge listens.
    pub coordinators: Vec<String>,
    /// Roots that are being replaced, and are believed meanwhile.
    #[serde(default)]
    pub earlier_roots: Vec<String>,
    /// Keys that it has signed with before. The log keeps their signatures for ever.
    #[serde(default)]
    pub earlier_signing_keys: Vec<PublicKey>,
}

impl PartyInfo {
    /// A party that has never changed its keys.
    pub fn new(root: String, signing_key: PublicKey, coordinators: Vec<String>) -> Self {
        Self { root, signing_key, coordinators, earlier_roots: Vec::new(), earlier_signing_keys: Vec::new() }
    }

    /// Every root that is believed.
    pub fn roots(&self) -> Vec<String> {
        [std::slice::from_ref(&self.root), &self.earlier_roots].concat()
    }

    /// Every key whose signature counts as this party's.
    pub fn signing_keys(&self) -> Vec<PublicKey> {
        [&[self.signing_key][..], &self.earlier_signing_keys].concat()
    }
}

/// A client's credentials: one key, which each party has certified for itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    /// Who the certificates say that the client is.
    pub role: Role,
    /// The client's own key.
    pub key: PrivateKey,
    /// From each party, in PEM.
    pub certificates: [String; PARTIES],
    /// The network that they are good for.
    pub network: Network,
    /// What stewards have allowed this researcher.
    #[serde(default)]
    pub approvals: Vec<Approval>,
}

impl Profile {
    /// Makes a key and has all three authorities certify it: for networks that run on one machine.
    pub fn enrol(
        role: Role,
        authorities: &[Authority; PARTIES],
        network: &Network,
    ) -> Result<Self, WireError> {
        Self::enrol_key(role, PrivateKey::generate(), authorities, network)
    }

    /// The same, for a key that exists already.
    pub fn enrol_key(
        role: Role,
        key: PrivateKey,
        authorities: &[Authority; PARTIES],
        network: &Network,
    ) -> Result<Self, WireError> {
        let [a, b, c] = authorities.each_ref().map(|authority| authority.certify(role.clone(), key.public()));
        Ok(Self { role, certificates: [a?, b?, c?], key, network: network.clone(), approvals: Vec::new() })
    }

    /// Reads a profile from a TOML file.
    pub fn load(path: &Path) -> Result<Self, WireError> {
        let bad = |why: &str| WireError::Credentials(format!("{}: {why}", path.display()));
        let text = std::fs::read_to_string(path).map_err(|error| bad(&error.to_string()))?;
        // The full error would quote the line, which may be part of the key.
        toml::from_str(&text).map_err(|error| bad(error.message()))
    }
}
