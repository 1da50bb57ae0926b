//! The keys that are no longer talked to, whatever their certificates say.
//!
//! A party revokes a key by signing a [`Revocation`] with its root. Anybody may pass that on, and nobody can take it
//! back. A node reads revocations from a file, and learns more from coordinators (see `exchange.rs`), as clients do.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::{Authority, Network, PARTIES, Party, Peer, PublicKey, Signature, WireError};

const SIGNING_CONTEXT: &str = "trefoil revocation";
/// How often the file is read again, and open connections are checked.
pub(crate) const RECHECK_PERIOD: Duration = Duration::from_secs(1);
/// The most that are learnt of one party's. It keeps a corrupt party from filling the others' memory.
const MAX_PER_PARTY: usize = 10_000;

/// A party's word that a key which it has certified no longer counts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    key: PublicKey,
    root: PublicKey,
    signature: Signature,
}

impl Revocation {
    /// Revokes `key` in the name of the party that has `authority`.
    pub fn new(authority: &Authority, key: PublicKey) -> Self {
        Self { key, root: authority.public(), signature: authority.sign(SIGNING_CONTEXT, &key.0) }
    }

    fn is_genuine(&self) -> bool {
        self.root.verifies(SIGNING_CONTEXT, &self.key.0, &self.signature)
    }
}

/// A line of the file: the key, the root and the signature, in hexadecimal.
impl fmt::Display for Revocation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {} {}", String::from(self.key), String::from(self.root), self.signature)
    }
}

impl FromStr for Revocation {
    type Err = WireError;

    fn from_str(line: &str) -> Result<Self, WireError> {
        let malformed = || WireError::credentials("a line is not from `trefoil party revoke`");
        let [key, root, signature] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            return Err(malformed());
        };
        let [key, root] = [key, root].map(|hex| PublicKey::try_from(hex.to_owned()).map_err(|_| malformed()));
        Ok(Self { key: key?, root: root?, signature: Signature::from_hex(signature).ok_or_else(malformed)? })
    }
}

/// What a file of revocations says. It has one on each line, and comments after `#`. A line may also be a bare key,
/// which then holds only at the nodes that read it.
#[derive(Default)]
pub struct RevocationFile {
    /// All its keys. The file is the operator's own, so they are refused whoever has certified them.
    pub keys: BTreeSet<PublicKey>,
    signed: Vec<Revocation>,
}

impl RevocationFile {
    /// Reads the file at `path`.
    pub fn read(path: &Path) -> Result<Self, WireError> {
        let bad = |why: &dyn fmt::Display| WireError::Credentials(format!("{}: {why}", path.display()));
        let text = std::fs::read_to_string(path).map_err(|error| bad(&error))?;
        Self::parse(&text).map_err(|_| bad(&"a line is neither a key nor from `trefoil party revoke`"))
    }

    fn parse(text: &str) -> Result<Self, WireError> {
        let mut file = Self::default();
        let lines = text.lines().filter_map(|line| line.split('#').next()).map(str::trim);
        for line in lines.filter(|line| !line.is_empty()) {
            if let Ok(key) = PublicKey::try_from(line.to_owned()) {
                file.keys.insert(key);
                continue;
            }
            let revocation: Revocation = line.parse()?;
            file.keys.insert(revocation.key);
            file.signed.push(revocation);
        }
        Ok(file)
    }
}

/// All the revocations that one node or client knows.
#[derive(Debug)]
pub struct Revocations {
    file: Option<PathBuf>,
    /// The party of each root that is believed.
    roots: BTreeMap<PublicKey, Party>,
    known: RwLock<Known>,
}

#[derive(Debug)]
struct Known {
    in_file: BTreeSet<PublicKey>,
    file_read_at: Instant,
    /// By the party that has signed them. Each counts only for that party's certificates. A key has one for each root
    /// that has revoked it, since whoever is told next may know only one of them.
    signed: [BTreeMap<PublicKey, Vec<Revocation>>; PARTIES],
}

impl Revocations {
    pub(crate) fn new(network: &Network, file: Option<PathBuf>) -> Result<Self, WireError> {
        let mut roots = BTreeMap::new();
        for (party, info) in network.parties.iter().enumerate() {
            roots.extend(info.root_keys()?.into_iter().map(|root| (root, party)));
        }
        let known =
            Known { in_file: BTreeSet::new(), file_read_at: Instant::now(), signed: Default::default() };
        let revocations = Self { file, roots, known: RwLock::new(known) };
        revocations.read_file()?;
        Ok(revocations)
    }

    fn read_file(&self) -> Result<(), WireError> {
        let Some(path) = &self.file else { return Ok(()) };
        self.known.write().file_read_at = Instant::now();
        let RevocationFile { keys, signed } = RevocationFile::read(path)?;
        self.known.write().in_file = keys;
        self.learn(signed);
        Ok(())
    }

    /// Takes in those that a party's root has signed.
    pub fn learn(&self, revocations: Vec<Revocation>) {
        for revocation in revocations {
            let Some(&party) = self.roots.get(&revocation.root) else { continue };
            let is_new = |list: &BTreeMap<_, Vec<Revocation>>| match list.get(&revocation.key) {
                Some(known) => known.iter().all(|known| known.root != revocation.root),
                None => list.len() < MAX_PER_PARTY,
            };
            if !is_new(&self.known.read().signed[party]) {
                continue;
            }
            if !revocation.is_genuine() {
                // Checking the rest of a forger's list would only waste time.
                return tracing::error!(party, "a revocation has a false signature");
            }
            self.known.write().signed[party].entry(revocation.key).or_default().push(revocation);
        }
    }

    /// All that can be passed on.
    pub fn signed(&self) -> Vec<Revocation> {
        self.read_file_if_due();
        self.known.read().signed.iter().flat_map(BTreeMap::values).flatten().cloned().collect()
    }

    /// How many of each party's are known.
    pub fn counts(&self) -> [usize; PARTIES] {
        self.read_file_if_due();
        self.known.read().signed.each_ref().map(BTreeMap::len)
    }

    /// Whether `key` no longer counts for anything that `party` has certified. It is cheap enough for every message.
    pub fn is_revoked(&self, party: Party, key: &PublicKey) -> bool {
        self.read_file_if_due();
        let known = self.known.read();
        known.in_file.contains(key) || known.signed[party].contains_key(key)
    }

    fn read_file_if_due(&self) {
        if self.file.is_some() && self.known.read().file_read_at.elapsed() >= RECHECK_PERIOD {
            // Open connections go by what was last read, and new ones report the error.
            _ = self.read_file();
        }
    }

    /// For an open connection.
    pub(crate) fn check(&self, peer: &Peer, key: &PublicKey) -> Result<(), WireError> {
        if self.is_revoked(peer.party, key) { Err(WireError::Revoked(peer.clone())) } else { Ok(()) }
    }

    /// For a new connection. While the file cannot be read, there is none.
    pub(crate) fn admit(&self, peer: &Peer, key: &PublicKey) -> Result<(), WireError> {
        self.read_file().inspect_err(|error| tracing::error!(%error, "cannot read the revoked keys"))?;
        self.check(peer, key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PrivateKey;
    use crate::testing::World;

    #[test]
    fn a_party_revokes_only_what_it_has_certified_and_nobody_does_so_in_its_name() {
        let (world, key) = (World::new(vec![]), PrivateKey::generate().public());
        let known = Revocations::new(&world.network, None).unwrap();
        let by_party_0 = world.revoke(0, key);
        let forged = Revocation { root: world.revoke(1, key).root, ..by_party_0.clone() };
        for revocation in [forged, Revocation::new(&Authority::generate(1), key), by_party_0.clone()] {
            known.learn(vec![revocation.to_string().parse().unwrap()]);
        }
        assert_eq!([0, 1, 2].map(|party| known.is_revoked(party, &key)), [true, false, false]);
        assert_eq!(known.signed(), [by_party_0]);
    }
}
