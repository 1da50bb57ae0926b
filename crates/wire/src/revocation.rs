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
/// The most bad lines of a file that are named.
const MAX_FAULTS: usize = 10;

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

/// What a file of revocations says. It has one on each line, and comments after `#`. A line may also be a bare key.
#[derive(Default)]
pub struct RevocationFile {
    /// The operator's own word: these are refused whoever has certified them, but only at the nodes that read the file.
    bare_keys: BTreeSet<PublicKey>,
    /// With the numbers of their lines. Operators add what the others send, so each counts only as its signer's word.
    signed: Vec<(usize, Revocation)>,
    /// The lines that count for nothing, and why. They affect no other line.
    pub faults: Vec<String>,
}

impl RevocationFile {
    /// Reads the file at `path`.
    pub fn read(path: &Path) -> Result<Self, WireError> {
        Self::parse(path, &read_text(path)?)
    }

    /// How many keys it names.
    pub fn key_count(&self) -> usize {
        self.signed.iter().map(|(_, it)| &it.key).chain(&self.bare_keys).collect::<BTreeSet<_>>().len()
    }

    /// A file in which no line has the right form is taken for some other file, and is an error.
    fn parse(path: &Path, text: &str) -> Result<Self, WireError> {
        let (mut file, mut is_list) = (Self::default(), false);
        let lines = text.lines().filter_map(|line| line.split('#').next()).map(str::trim).zip(1..);
        for (line, number) in lines.filter(|(line, _)| !line.is_empty()) {
            match (PublicKey::try_from(line.to_owned()), line.parse::<Revocation>()) {
                (Ok(key), _) => _ = file.bare_keys.insert(key),
                (_, Ok(revocation)) if revocation.is_genuine() => file.signed.push((number, revocation)),
                (_, Ok(_)) => file.faults.push(format!("line {number} has a false signature")),
                (Err(_), Err(_)) => {
                    file.faults
                        .push(format!("line {number} is neither a key nor from `trefoil party revoke`"));
                    continue;
                }
            }
            is_list = true;
        }
        match file.faults.first() {
            Some(fault) if !is_list => Err(WireError::Credentials(format!("{}: {fault}", path.display()))),
            _ => Ok(file),
        }
    }
}

fn read_text(path: &Path) -> Result<String, WireError> {
    let bytes = std::fs::read(path)
        .map_err(|error| WireError::Credentials(format!("{}: {error}", path.display())))?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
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
    /// The file as it was last read, so that its signatures are checked once.
    text: String,
    bare_keys: BTreeSet<PublicKey>,
    faults: Vec<String>,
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
        let (text, bare_keys, faults, signed) = Default::default();
        let known = Known { text, bare_keys, faults, file_read_at: Instant::now(), signed };
        let revocations = Self { file, roots, known: RwLock::new(known) };
        revocations.read_file()?;
        Ok(revocations)
    }

    fn read_file(&self) -> Result<(), WireError> {
        let Some(path) = &self.file else { return Ok(()) };
        self.known.write().file_read_at = Instant::now();
        let text = read_text(path)?;
        if self.known.read().text == text {
            return Ok(());
        }
        let RevocationFile { bare_keys, signed, mut faults } = RevocationFile::parse(path, &text)?;
        // One that is under a retired root is no fault, if its key is there by itself too.
        let is_void = |it: &Revocation| !self.roots.contains_key(&it.root) && !bare_keys.contains(&it.key);
        faults.extend(signed.iter().filter(|(_, it)| is_void(it)).map(|(number, _)| {
            format!("line {number} is signed by no root of the network file; if it is this party's, add its bare key")
        }));
        faults.truncate(MAX_FAULTS);
        faults.iter().for_each(|fault| tracing::error!("in the list of revoked keys, {fault}"));
        self.learn(signed.into_iter().map(|(_, revocation)| revocation).collect());
        let mut known = self.known.write();
        (known.text, known.bare_keys, known.faults) = (text, bare_keys, faults);
        Ok(())
    }

    /// The lines of the file that count for nothing.
    pub fn faults(&self) -> Vec<String> {
        self.read_file_if_due();
        self.known.read().faults.clone()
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
        known.bare_keys.contains(key) || known.signed[party].contains_key(key)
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
        self.read_file().map_err(|error| {
            tracing::error!(%error, "cannot read the revoked keys");
            WireError::revocations_unreadable()
        })?;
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

    #[test]
    fn a_line_of_the_file_is_its_signers_word_alone_and_affects_no_other() {
        let world = World::new(vec![]);
        let [forged, stranger, foreign, stolen] = [(); 4].map(|()| PrivateKey::generate().public());
        let lines = [
            Revocation { key: forged, ..world.revoke(0, stolen) }.to_string(),
            "cut short".to_owned(),
            Revocation::new(&Authority::generate(0), stranger).to_string(),
            world.revoke(0, foreign).to_string(),
            world.revoke(1, stolen).to_string(),
        ];
        let list = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&list, lines.join("\n")).unwrap();
        let known = Revocations::new(&world.network, Some(list.path().into())).unwrap();
        assert_eq!(
            [forged, stranger, foreign, stolen].map(|key| known.is_revoked(1, &key)),
            [false, false, false, true]
        );
        assert_eq!(known.signed(), [world.revoke(0, foreign), world.revoke(1, stolen)]);
        assert!(known.faults().iter().map(|fault| &fault[..6]).eq(["line 1", "line 2", "line 3"]));

        std::fs::write(&list, "key = \"some other file\"").unwrap();
        assert!(Revocations::new(&world.network, Some(list.path().into())).is_err());
    }
}
