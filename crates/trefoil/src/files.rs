//! The small files that commands read and write.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use trefoil_client::notes::Notes;
use trefoil_proxy::Network;
use trefoil_wire::Profile;

use crate::failure::{Blame, Failure};

pub fn read_text(path: &Path) -> Result<String, Failure> {
    fs::read_to_string(path).or_bad_input(path.display())
}

/// Reads a file that may hold keys, so errors do not quote it.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, Failure> {
    toml::from_str(&read_text(path)?).map_err(|error| error.message().to_owned()).or_bad_input(path.display())
}

/// Replaces the file all at once, with one that only its owner can read.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), Failure> {
    let text = toml::to_string(value).or_bad_input(path.display())?;
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let write = || {
        fs::create_dir_all(folder)?;
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path).map(drop).map_err(std::io::Error::from)
    };
    write().or_bad_input(path.display())
}

/// A researcher's profile, with its tables and the researcher's notes.
pub fn network_of(path: &Path) -> Result<Network, Failure> {
    let profile = Profile::load(path)?;
    Ok(Network { schema: trefoil_client::schema_of(&profile)?, profile, notes: Notes::beside(path) })
}

/// The option by which a client says who it is.
#[derive(clap::Args)]
pub struct ProfileOption {
    /// Your credentials
    #[arg(long, value_name = "FILE", env = "TREFOIL_PROFILE")]
    profile: PathBuf,
}

impl ProfileOption {
    pub fn load(&self) -> Result<Profile, Failure> {
        Ok(Profile::load(&self.profile)?)
    }

    pub fn notes(&self) -> Notes {
        Notes::beside(&self.profile)
    }

    pub fn network(&self) -> Result<Network, Failure> {
        network_of(&self.profile)
    }
}
