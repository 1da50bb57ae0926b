//! The network file of a real network, which counts only once all three parties have signed it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Network, PARTIES, Party, PrivateKey, Signature, WireError};

const SIGNING_CONTEXT: &str = "trefoil network file";

/// A network, and the signatures on it so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    /// By the signers' keys.
    signatures: BTreeMap<String, Signature>,
    network: Network,
}

impl NetworkFile {
    /// A network file that nobody has signed.
    pub fn draft(network: Network) -> Self {
        Self { signatures: BTreeMap::new(), network }
    }

    /// What is proposed, for reading before signing.
    pub fn proposed(&self) -> &Network {
        &self.network
    }

    /// Covers all but the signatures. The file names the keys that vouch for it, so whoever is given one must
    /// compare this with what the parties have published.
    pub fn fingerprint(&self) -> blake3::Hash {
        let encoded = postcard::to_stdvec(&self.network).expect("plain data always encodes");
        blake3::derive_key("trefoil network fingerprint", &encoded).into()
    }

    /// Adds the signature of the party that has `key`.
    pub fn sign(&mut self, key: &PrivateKey) {
        self.signatures.insert(key.public().into(), key.sign(SIGNING_CONTEXT, self.fingerprint().as_bytes()));
    }

    /// The parties that have not signed the file as it now stands.
    pub fn unsigned_by(&self) -> Vec<Party> {
        let has_signed = |party: &Party| {
            let key = self.network.parties[*party].signing_key;
            let signature = self.signatures.get(&String::from(key));
            signature.is_some_and(|it| key.verifies(SIGNING_CONTEXT, self.fingerprint().as_bytes(), it))
        };
        (0..PARTIES).filter(|party| !has_signed(party)).collect()
    }

    /// The network, if three different parties have signed it.
    pub fn agreed(self) -> Result<Network, WireError> {
        let parties = &self.network.parties;
        for (one, next) in parties.iter().zip(parties.iter().cycle().skip(1)) {
            let same_key = one.signing_keys().0.iter().any(|it| next.signing_keys().contains(it.key));
            if same_key || one.roots().iter().any(|root| next.roots().contains(root)) {
                return Err(WireError::credentials("the network file names one party twice"));
            }
        }
        match self.unsigned_by().first() {
            Some(party) => {
                Err(WireError::Credentials(format!("party {party} has not signed this network file")))
            }
            None => Ok(self.network),
        }
    }
}
