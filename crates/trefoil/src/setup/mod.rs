//! Setting up a real network, in which nobody ever sees another's private key. `docs/operators.md` has the steps.

pub mod enrol;
mod invitations;
mod keys;
pub mod network;
mod one_machine;
pub mod party;
mod policy;
mod review;

use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trefoil_wire::{NetworkFile, Party, PublicKey, Role, Signature};

use crate::failure::{Blame, Failure};
use crate::files;

/// What a client sends to each party. It is public.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Application {
    key: PublicKey,
    role: Role,
}

/// What a party sends back. It is public too.
#[derive(Serialize, Deserialize)]
struct Certified {
    party: Party,
    certificate: String,
    /// The network files that the client may take: the one in force at that party, and the last that it has signed.
    #[serde(default)]
    endorsements: Vec<Signature>,
}

/// A network file that all three parties have signed.
fn agreed_file(path: &Path) -> Result<NetworkFile, Failure> {
    let file: NetworkFile = files::read_toml(path)?;
    file.agreed().or_bad_input(path.display())?;
    eprintln!("The network's fingerprint is {}.", file.fingerprint());
    Ok(file)
}

/// Writes a file that holds a key, and never over another.
fn write_new<T: Serialize + DeserializeOwned>(path: &Path, value: &T) -> Result<(), Failure> {
    if path.exists() {
        return Err(Failure::bad_input(format!("{} exists, and its key would be lost", path.display())));
    }
    files::write_toml(path, value)
}
