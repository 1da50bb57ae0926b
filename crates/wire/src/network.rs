//! The public description of a network, and a client's credentials for it.

use std::net::IpAddr;
use std::num::{NonZeroU16, NonZeroU32};
use std::path::Path;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use trefoil_schema::Capacity;

use crate::{
    Approval, Authority, Grant, PARTIES, Peer, Policy, PrivateKey, PublicKey, Role, Signature, WireError, tls,
};

/// All that is public about a network. Every node and client holds a copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    /// The numbers of the member hospitals, ascending.
    pub hospitals: Vec<u32>,
    /// The tables, as SQL.
    pub schema: String,
    /// Without effect. Files that earlier releases have signed may have some.
    #[serde(default)]
    pub capacities: Vec<Capacity>,
    /// What results may disclose.
    pub policy: Policy,
    /// The links between the parties, by which queries are planned.
    #[serde(default)]
    pub links: Links,
    /// The three parties.
    pub parties: [PartyInfo; PARTIES],
    /// Uploads that arrive in it are merged together. Without one, it is no part of a file's fingerprint.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upload_window: Option<crate::UploadWindow>,
}

/// The links between the parties, as the operators declare them. A wrong figure costs time, and changes no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Links {
    /// The delay each way.
    pub delay_ms: NonZeroU16,
    /// The speed from one party to another, if it cannot keep up with their processors.
    pub mbit_s: Option<NonZeroU32>,
}

impl Default for Links {
    fn default() -> Links {
        Links { delay_ms: NonZeroU16::new(5).expect("five is not zero"), mbit_s: None }
    }
}

/// How to know a party, and where to find it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PartyInfo {
    /// The root certificate, in PEM.
    pub root: String,
    /// Checks the party's signatures on snapshots.
    pub signing_key: PublicKey,
    /// `host:port` of the coordinator and of its standbys. Only the one in charge listens.
    pub coordinators: Vec<String>,
    /// The networks in which its workers are. The scheduler cannot have anything else dialled. With none, they may
    /// be anywhere, which only a network made by `trefoil dev` allows.
    #[serde(default)]
    pub worker_networks: Vec<IpNet>,
    /// Roots that are being replaced, and are believed meanwhile.
    #[serde(default)]
    pub earlier_roots: Vec<String>,
    /// Keys that it has signed with before. The log keeps their signatures for ever.
    #[serde(default)]
    pub earlier_signing_keys: Vec<SigningKey>,
}

/// A key with which a party signs snapshots and receipts, or once did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SigningKey {
    /// The key.
    pub key: PublicKey,
    /// Once it is retired, the number of the last snapshot that it may have signed.
    pub last_snapshot: Option<u64>,
}

impl SigningKey {
    /// Whether its signature counts on the snapshot with this number.
    pub fn may_sign(self, number: u64) -> bool {
        self.last_snapshot.is_none_or(|last| number <= last)
    }
}

/// All of one party's signing keys, the present one first.
#[derive(Clone, Debug)]
pub struct SigningKeys(pub Vec<SigningKey>);

impl SigningKeys {
    /// The key that has made a signature, which may have been retired.
    pub fn signer_of(&self, context: &str, message: &[u8], signature: &Signature) -> Option<SigningKey> {
        self.0.iter().copied().find(|signer| signer.key.verifies(context, message, signature))
    }

    /// Whether `key` is among them.
    pub fn contains(&self, key: PublicKey) -> bool {
        self.0.iter().any(|listed| listed.key == key)
    }
}

/// Several times what a party issues. Certificates are stored with what their holder has signed.
const MAX_CERTIFICATE_BYTES: usize = 2048;

impl Network {
    /// Whether two parties, and so an honest one, have certified `key` for `role`. The certificates are a profile's.
    pub fn certifies(&self, certificates: &[String; PARTIES], role: &Role, key: PublicKey) -> bool {
        self.certifies_at(certificates, role, key, 0)
    }

    /// Whether, besides, those two certificates had not expired by `time_s`.
    pub fn certifies_at(
        &self,
        certificates: &[String; PARTIES],
        role: &Role,
        key: PublicKey,
        time_s: u64,
    ) -> bool {
        let vouches = |&party: &usize| self.is_certified_by(party, &certificates[party], role, key, time_s);
        certificates.iter().all(|certificate| certificate.len() <= MAX_CERTIFICATE_BYTES)
            && (0..PARTIES).filter(vouches).nth(1).is_some()
    }

    /// The same for one party's certificate.
    pub fn is_certified_by(&self, party: usize, pem: &str, role: &Role, key: PublicKey, time_s: u64) -> bool {
        tls::chain(pem).is_ok_and(|chain| {
            Peer::claimed_by(&chain[0]) == Some(Peer { party, role: role.clone() })
                && tls::key_in(&chain[0]) == Some(key)
                && tls::is_valid_at(&self.parties[party].roots(), &chain, time_s)
        })
    }

    /// Those of parties 0, 1 and 2.
    pub fn signing_keys(&self) -> [SigningKeys; PARTIES] {
        self.parties.each_ref().map(PartyInfo::signing_keys)
    }
}

impl PartyInfo {
    /// A party that has never changed its keys.
    pub fn new(root: String, signing_key: PublicKey, coordinators: Vec<String>) -> Self {
        let (worker_networks, earlier_roots, earlier_signing_keys) = Default::default();
        Self { root, signing_key, coordinators, worker_networks, earlier_roots, earlier_signing_keys }
    }

    /// Every root that is believed.
    pub fn roots(&self) -> Vec<String> {
        [std::slice::from_ref(&self.root), &self.earlier_roots].concat()
    }

    /// The keys in [`PartyInfo::roots`], the present one first.
    pub fn root_keys(&self) -> Result<Vec<PublicKey>, WireError> {
        let key_in = |pem: &String| {
            tls::key_in(&tls::certificate(pem)?).ok_or_else(|| WireError::credentials("a root is malformed"))
        };
        self.roots().iter().map(key_in).collect()
    }

    /// Whether the party has said that a worker of its may be at this address.
    pub fn may_have_worker_at(&self, address: IpAddr) -> bool {
        let networks = &self.worker_networks;
        networks.is_empty() || networks.iter().any(|network| network.contains(&address.to_canonical()))
    }

    /// Whether one of its roots has issued this certificate. It may have expired.
    pub fn has_issued(&self, certificate: &str) -> bool {
        tls::chain(certificate).is_ok_and(|chain| tls::is_issued_by(&self.roots(), &chain))
    }

    /// Every key that it has signed snapshots with.
    pub fn signing_keys(&self) -> SigningKeys {
        let present = SigningKey { key: self.signing_key, last_snapshot: None };
        SigningKeys([&[present][..], &self.earlier_signing_keys].concat())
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
    /// A hospital's replaced keys. They sign nothing, and only recognise the repeat of a batch that was sent with one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_keys: Vec<PrivateKey>,
    /// From each party, if the client came by invitation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grants: Option<[Grant; PARTIES]>,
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
        let (approvals, earlier_keys, grants) = Default::default();
        Ok(Self {
            role,
            certificates: [a?, b?, c?],
            key,
            network: network.clone(),
            approvals,
            earlier_keys,
            grants,
        })
    }

    /// Reads a profile from a TOML file.
    pub fn load(path: &Path) -> Result<Self, WireError> {
        let bad = |why: &str| WireError::Credentials(format!("{}: {why}", path.display()));
        let text = std::fs::read_to_string(path).map_err(|error| bad(&error.to_string()))?;
        // The full error would quote the line, which may be part of the key.
        toml::from_str(&text).map_err(|error| bad(error.message()))
    }
}
