//! The small files that commands read and write.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use trefoil_client::notes::Notes;
use trefoil_proxy::Network;
use trefoil_schema::Schema;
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

/// A researcher's profile, with the network's tables and the researcher's notes.
pub async fn network_of(path: &Path) -> Result<Network, Failure> {
    let profile = Profile::load(path)?;
    Ok(Network { schema: schema_of(&profile).await?, profile, notes: Notes::beside(path) })
}

/// The tables in force, or those of the profile if the parties cannot be asked.
pub async fn schema_of(profile: &Profile) -> Result<Schema, Failure> {
    let (schema, why_not) = trefoil_client::schema::in_force_or_of_profile(profile).await?;
    if let Some(why) = why_not {
        eprintln!(
            "Going by the schema in the profile, since the parties cannot be asked for theirs ({why})."
        );
    }
    Ok(schema)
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

    pub fn path(&self) -> &Path {
        &self.profile
    }

    pub fn notes(&self) -> Notes {
        Notes::beside(&self.profile)
    }

    pub async fn network(&self) -> Result<Network, Failure> {
        network_of(&self.profile).await
    }
}
