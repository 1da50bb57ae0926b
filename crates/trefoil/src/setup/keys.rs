//! A party's file of private keys, and what it remembers there.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use trefoil_protocol::schema::definition_of;
use trefoil_schema::Definition;
use trefoil_wire::{Authority, Network, NetworkFile, Party, PartyEntry, PrivateKey};

use super::agreed_file;
use crate::failure::Failure;
use crate::files;

/// All that a party must never lose or show.
#[derive(Serialize, Deserialize)]
pub struct Keys {
    pub signing_key: PrivateKey,
    pub authority: Authority,
    /// The keys that these replace, until they are retired.
    pub earlier: Option<EarlierKeys>,
    /// As it was last published. The party signs no network file that has another.
    pub entry: PartyEntry,
    /// The newest network file for which it has made a node's settings. Changes are shown against this one.
    pub in_force: Option<NetworkFile>,
    /// No other file is put in force: the drafter may have kept an earlier draft, and have completed it since.
    pub last_signed: Option<Signed>,
    /// The highest version that they have signed. That may be an abandoned draft, which the drafter has kept.
    #[serde(default)]
    pub highest_signed: u32,
    /// The schema before the last change that was put in force here. The data may still be stored under it.
    pub schema_before: Option<Definition>,
}

#[derive(Serialize, Deserialize)]
pub struct EarlierKeys {
    pub signing_key: PrivateKey,
    pub authority: Authority,
}

/// Names a network file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Signed {
    version: u32,
    pub fingerprint: String,
}

impl Signed {
    pub fn of(file: &NetworkFile) -> Self {
        Self { version: file.version(), fingerprint: file.fingerprint().to_string() }
    }
}

#[derive(clap::Args)]
pub struct KeysOption {
    /// The party's private keys
    #[arg(long = "keys", value_name = "FILE")]
    pub path: PathBuf,
}

impl KeysOption {
    pub fn load(&self) -> Result<Keys, Failure> {
        files::read_toml(&self.path)
    }

    pub fn save(&self, keys: &Keys) -> Result<(), Failure> {
        files::write_toml(&self.path, keys)
    }

    /// The network in a file that all three parties have signed. It must be the one in force, or this party's newest.
    pub fn put_in_force(&self, path: &Path) -> Result<Network, Failure> {
        let (mut keys, file) = (self.load()?, agreed_file(path)?);
        let (named, network) = (Some(Signed::of(&file)), file.proposed().clone());
        if keys.in_force.as_ref().map(Signed::of) == named {
            return Ok(network);
        }
        if keys.last_signed != named {
            return Err(Failure::bad_input(format!(
                "{} is neither the network file in force, nor the one that was last signed with these keys. \
                 If they are from a backup, read and accept the file in force with `trefoil network sign` first",
                path.display()
            )));
        }
        let before = keys.in_force.replace(file).map(|old| definition_of(old.proposed()));
        keys.schema_before = before.filter(|it| *it != definition_of(&network)).or(keys.schema_before);
        self.save(&keys)?;
        Ok(network)
    }
}

impl Keys {
    pub fn party(&self) -> Party {
        self.authority.party()
    }

    /// The highest version that these keys remember. The file last signed may be complete, although no node has it yet.
    fn newest_version(&self) -> u32 {
        let in_force = self.in_force.as_ref().map_or(0, NetworkFile::version);
        self.last_signed.as_ref().map_or(0, |signed| signed.version).max(in_force).max(self.highest_signed)
    }

    /// Remembers that they have signed `file`.
    pub fn note_signed(&mut self, file: &NetworkFile) {
        self.highest_signed = self.newest_version().max(file.version());
        self.last_signed = Some(Signed::of(file));
    }

    /// Whether these keys have signed `file` since they were copied: it is complete, and newer than all that they remember.
    pub fn have_forgotten(&self, file: &NetworkFile) -> bool {
        let own = file.entry(self.party()).info;
        file.agreed().is_ok()
            && file.version() > self.newest_version()
            && (&own.root, own.signing_key) == (&self.entry.info.root, self.entry.info.signing_key)
    }

    /// Goes on from a file that they [`Keys::have_forgotten`].
    pub fn recall(&mut self, file: &NetworkFile) {
        self.entry = file.entry(self.party());
        self.earlier.take_if(|_| self.entry.info.earlier_roots.is_empty());
        (self.in_force, self.schema_before) = (None, None);
    }

    /// Checks that the file is next in turn, so that the drafter can neither go back nor use all numbers up.
    pub fn check_version(&self, file: &NetworkFile) -> Result<(), Failure> {
        let in_force = self.in_force.as_ref().map_or(0, NetworkFile::version);
        let newest = self.newest_version();
        // A party that has lost its keys knows no number, and the other two see to it.
        let has_lost_keys = in_force == 0 && !self.entry.info.earlier_signing_keys.is_empty();
        if has_lost_keys || (in_force < file.version() && file.version() <= newest.saturating_add(1)) {
            return Ok(());
        }
        Err(Failure::bad_input(format!(
            "that network file is version {}, and the next is version {}; \
             it is drafted with `--replaces` and the file in force",
            file.version(),
            in_force.saturating_add(1)
        )))
    }
}
