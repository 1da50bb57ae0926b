//! A party's file of private keys, and what it remembers there.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use trefoil_wire::{Authority, Network, NetworkFile, Party, PartyEntry, PrivateKey};

use super::agreed_file;
use crate::failure::Failure;
use crate::files;

/// All that a party must never lose or show.
#[derive(Serialize, Deserialize)]
pub struct Keys {
    pub signing_key: PrivateKey,
    pub authority: Authority,
    /// As it was last published. The party signs no network file that has another.
    pub entry: PartyEntry,
    /// The newest network file for which it has made a node's settings. Changes are shown against this one.
    pub in_force: Option<NetworkFile>,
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

    /// The network in a file that all three parties have signed, this one included. No older file is taken after it.
    pub fn put_in_force(&self, path: &Path) -> Result<Network, Failure> {
        let (mut keys, file) = (self.load()?, agreed_file(path)?);
        let (party, network) = (keys.party(), file.proposed().clone());
        if !network.parties[party].root_keys()?.contains(&keys.authority.public()) {
            return Err(Failure::bad_input(format!(
                "party {party} of that network file has other keys than these"
            )));
        }
        if keys.is_new(&file)? {
            keys.in_force = Some(file);
            self.save(&keys)?;
        }
        Ok(network)
    }
}

impl Keys {
    pub fn party(&self) -> Party {
        self.authority.party()
    }

    /// Whether `file` comes after the one in force. It is an error if it neither does, nor is that one.
    pub fn is_new(&self, file: &NetworkFile) -> Result<bool, Failure> {
        match &self.in_force {
            Some(old) if old.fingerprint() == file.fingerprint() => Ok(false),
            Some(old) if old.version() >= file.version() => Err(Failure::bad_input(format!(
                "that network file is version {}, and version {} is in force; \
                 a new one is drafted with `--replaces` and the file in force",
                file.version(),
                old.version()
            ))),
            _ => Ok(true),
        }
    }
}
