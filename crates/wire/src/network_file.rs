//! The network file of a real network. Each party signs its own entry in it, and then the whole, with its root.
//!
//! Whoever drafts the file may be corrupt. So the drafter cannot add anything to an entry, and a party signs only a
//! file whose other entries it has had confirmed by their own parties.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Authority, Network, PARTIES, Party, PartyInfo, PublicKey, Signature, WireError};

const ENDORSEMENT_CONTEXT: &str = "trefoil current network file";
const FILE_CONTEXT: &str = "trefoil network file";
const ENTRY_CONTEXT: &str = "trefoil party entry";
const SUCCESSOR_CONTEXT: &str = "trefoil successor of a root";

/// Why a network file, or an entry for one, does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NetworkFileError {
    /// It has been edited, or is another party's.
    #[error("the entry of party {0} is not as that party has signed it")]
    AlteredEntry(Party),
    /// Somebody claims to succeed a root that is not theirs.
    #[error("the entry of party {0} lists an earlier root that has not named it as its successor")]
    UnclaimedRoot(Party),
    /// One holder would have two parties' shares.
    #[error("the network file names one party twice")]
    SameParty,
    /// It is still a draft, or has been edited.
    #[error("party {0} has not signed this network file")]
    Unsigned(Party),
}

/// A party's description of itself, with its signature.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PartyEntry {
    /// The party's number.
    pub party: Party,
    proof: EntryProof,
    /// What it says.
    pub info: PartyInfo,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EntryProof {
    /// By the present root.
    signature: Signature,
    /// By each earlier root, on the present one.
    successions: Vec<Signature>,
}

impl PartyEntry {
    /// `info` has the root of `authority`, and no earlier roots.
    pub fn new(authority: &Authority, info: PartyInfo) -> Self {
        let party = authority.party();
        let signature = authority.sign(ENTRY_CONTEXT, fingerprint_of(party, &info).as_bytes());
        Self { party, proof: EntryProof { signature, successions: Vec::new() }, info }
    }

    /// The same entry, in which `earlier` with its `root` is believed too.
    pub fn succeeding(mut self, authority: &Authority, earlier: &Authority, root: String) -> Self {
        self.proof.successions.push(earlier.sign(SUCCESSOR_CONTEXT, &authority.public().0));
        self.changed(authority, |info| info.earlier_roots.push(root))
    }

    /// The entry after `change`, signed anew. Earlier roots can only be dropped, and all at once.
    pub fn changed(mut self, authority: &Authority, change: impl FnOnce(&mut PartyInfo)) -> Self {
        change(&mut self.info);
        self.proof.successions.truncate(self.info.earlier_roots.len());
        self.proof.signature = authority.sign(ENTRY_CONTEXT, self.fingerprint().as_bytes());
        self
    }

    /// What its operator tells the other two, by a way that they trust. It covers all that the entry says.
    pub fn fingerprint(&self) -> blake3::Hash {
        fingerprint_of(self.party, &self.info)
    }

    /// Checks that every root in it has agreed to it. Returns the present one.
    pub fn check(&self) -> Result<PublicKey, NetworkFileError> {
        let altered = NetworkFileError::AlteredEntry(self.party);
        let roots = self.info.root_keys().map_err(|_| altered)?;
        let (present, earlier) = (roots[0], &roots[1..]);
        if !present.verifies(ENTRY_CONTEXT, self.fingerprint().as_bytes(), &self.proof.signature) {
            return Err(altered);
        }
        let mut successions = earlier.iter().zip(&self.proof.successions);
        let all_agree =
            successions.all(|(root, signature)| root.verifies(SUCCESSOR_CONTEXT, &present.0, signature));
        if !all_agree || earlier.len() != self.proof.successions.len() {
            return Err(NetworkFileError::UnclaimedRoot(self.party));
        }
        Ok(present)
    }
}

fn fingerprint_of(party: Party, info: &PartyInfo) -> blake3::Hash {
    hash("trefoil party fingerprint", &(party, info))
}

fn hash(purpose: &str, value: &impl Serialize) -> blake3::Hash {
    blake3::derive_key(purpose, &postcard::to_stdvec(value).expect("plain data always encodes")).into()
}

/// A network, and the signatures on it so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    /// Counts the files of one network from 1, so that an old one cannot be passed off as new.
    version: u32,
    /// By the signers' roots.
    signatures: BTreeMap<String, Signature>,
    entries: [EntryProof; PARTIES],
    network: Network,
}

impl NetworkFile {
    /// A file that nobody has signed. `network` makes the rest around what the parties say of themselves.
    pub fn draft(
        version: u32,
        entries: [PartyEntry; PARTIES],
        network: impl FnOnce([PartyInfo; PARTIES]) -> Network,
    ) -> Self {
        let network = network(entries.each_ref().map(|entry| entry.info.clone()));
        Self { version, signatures: BTreeMap::new(), entries: entries.map(|entry| entry.proof), network }
    }

    /// Which of the network's files it is.
    pub fn version(&self) -> u32 {
        self.version
    }

    /// What is proposed, for reading before signing.
    pub fn proposed(&self) -> &Network {
        &self.network
    }

    /// The entry in the place of `party`. It has not been checked.
    pub fn entry(&self, party: Party) -> PartyEntry {
        PartyEntry { party, proof: self.entries[party].clone(), info: self.network.parties[party].clone() }
    }

    /// Covers all but the signatures. The file names the keys that vouch for it, so whoever is given one must
    /// compare this with what the parties have published.
    pub fn fingerprint(&self) -> blake3::Hash {
        hash("trefoil network fingerprint", &(self.version, &self.network))
    }

    /// Adds the signature of the party that has `authority`.
    pub fn sign(&mut self, authority: &Authority) {
        let signature = authority.sign(FILE_CONTEXT, self.fingerprint().as_bytes());
        self.signatures.insert(authority.public().into(), signature);
    }

    /// Checks that each entry is as its party has signed it, and that no two have a key in common.
    pub fn check_entries(&self) -> Result<(), NetworkFileError> {
        let mut owners = BTreeMap::new();
        for (party, info) in self.network.parties.iter().enumerate() {
            self.entry(party).check()?;
            let signing_keys = info.signing_keys().0.into_iter().map(|signing| signing.key);
            for key in info.root_keys().into_iter().flatten().chain(signing_keys) {
                if *owners.entry(key).or_insert(party) != party {
                    return Err(NetworkFileError::SameParty);
                }
            }
        }
        Ok(())
    }

    /// Whether `party` has signed the file as it now stands.
    pub fn is_signed_by(&self, party: Party) -> bool {
        let Ok(root) = self.entry(party).check() else { return false };
        let signature = self.signatures.get(&String::from(root));
        signature
            .is_some_and(|signature| root.verifies(FILE_CONTEXT, self.fingerprint().as_bytes(), signature))
    }

    /// The network, if three different parties have signed it.
    pub fn agreed(&self) -> Result<&Network, NetworkFileError> {
        self.check_entries()?;
        match (0..PARTIES).find(|&party| !self.is_signed_by(party)) {
            Some(party) => Err(NetworkFileError::Unsigned(party)),
            None => Ok(&self.network),
        }
    }
}

impl Authority {
    /// The party's word to the holder of `certificate` that the network file with this fingerprint is current.
    pub fn endorse(&self, fingerprint: &str, certificate: &str) -> Signature {
        self.sign(ENDORSEMENT_CONTEXT, hash(ENDORSEMENT_CONTEXT, &(fingerprint, certificate)).as_bytes())
    }
}

impl NetworkFile {
    /// Whether `signature` is [`Authority::endorse`] of this file, by a root that it lists for `party`.
    pub fn is_endorsed(&self, party: Party, certificate: &str, signature: &Signature) -> bool {
        let message = hash(ENDORSEMENT_CONTEXT, &(self.fingerprint().to_string(), certificate));
        let mut roots = self.network.parties[party].root_keys().into_iter().flatten();
        roots.any(|root| root.verifies(ENDORSEMENT_CONTEXT, message.as_bytes(), signature))
    }
}

impl From<NetworkFileError> for WireError {
    fn from(error: NetworkFileError) -> Self {
        Self::credentials(error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PrivateKey;

    fn found(party: Party) -> (Authority, PartyEntry) {
        let authority = Authority::generate(party);
        let info = PartyInfo::new(authority.root().unwrap(), PrivateKey::generate().public(), Vec::new());
        (authority.clone(), PartyEntry::new(&authority, info))
    }

    #[test]
    fn nobody_can_put_a_root_beside_another_holders() {
        let ((real, entry), (rogue, rogue_entry)) = (found(1), found(1));
        let mut edited = entry.clone();
        edited.info.earlier_roots.push(rogue_entry.info.root.clone());
        edited.proof.successions.push(rogue.sign(SUCCESSOR_CONTEXT, &real.public().0));
        assert_eq!(edited.check(), Err(NetworkFileError::AlteredEntry(1)));

        let usurping = rogue_entry.clone().succeeding(&rogue, &rogue, entry.info.root.clone());
        assert_eq!(usurping.check(), Err(NetworkFileError::UnclaimedRoot(1)));
        assert!(rogue_entry.succeeding(&rogue, &real, entry.info.root.clone()).check().is_ok());
        assert_eq!(PartyEntry { party: 2, ..entry }.check(), Err(NetworkFileError::AlteredEntry(2)));
    }
}
