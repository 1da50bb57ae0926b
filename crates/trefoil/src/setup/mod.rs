//! Setting up a real network, in which nobody ever sees another's private key. `docs/operators.md` has the steps.

pub mod enrol;
mod keys;
pub mod network;
pub mod party;
mod policy;
mod review;

use std::path::Path;

use serde::{Deserialize, Serialize};
use trefoil_wire::{NetworkFile, Party, PublicKey, Role};

use crate::failure::{Blame, Failure};
use crate::files;

/// What a client sends to each party. It is public.
#[derive(Serialize, Deserialize)]
struct Application {
    key: PublicKey,
    role: Role,
}

/// What a party sends back. It is public too.
#[derive(Serialize, Deserialize)]
struct Certified {
    party: Party,
    /// The version of the network file that is in force there. The client takes no older one.
    network_version: u32,
    certificate: String,
}

/// A network file that all three parties have signed.
fn agreed_file(path: &Path) -> Result<NetworkFile, Failure> {
    let file: NetworkFile = files::read_toml(path)?;
    file.agreed().or_bad_input(path.display())?;
    eprintln!("The network's fingerprint is {}.", file.fingerprint());
    Ok(file)
}

/// Writes a file that holds a key, and never over another.
fn write_new(path: &Path, value: &impl Serialize) -> Result<(), Failure> {
    if path.exists() {
        return Err(Failure::bad_input(format!("{} exists, and its key would be lost", path.display())));
    }
    files::write_toml(path, value)
}
