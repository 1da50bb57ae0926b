//! The small files that commands read and write.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use trefoil_client::notes::Notes;
use trefoil_node::{Config, CoordinatorConfig, Duty};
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

/// An operator's commands run with a coordinator's settings.
pub fn coordinator_of(config: &Config) -> Result<&CoordinatorConfig, Failure> {
    let Duty::Coordinator(own) = &config.duty else {
        return Err(Failure::bad_input("these are a worker's settings, and a coordinator's are needed"));
    };
    Ok(own)
}

/// The file that writing a `T` to `path` would replace. It fails if a file of another kind is there.
pub fn replaced_toml<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Failure> {
    replaced(path, |text| toml::from_str(text).ok())
}

/// A slip in a path must not destroy a key, or anything else. An empty file, a pipe or a device holds nothing.
fn replaced<T>(path: &Path, parse: impl FnOnce(&str) -> Option<T>) -> Result<Option<T>, Failure> {
    if !fs::metadata(path).is_ok_and(|file| file.is_file() && file.len() > 0) {
        return Ok(None);
    }
    let bytes = fs::read(path).or_bad_input(path.display())?;
    let other =
        || format!("{} is a file of another kind, and is left as it is; name another", path.display());
    str::from_utf8(&bytes).ok().and_then(parse).map(Some).ok_or_else(|| Failure::bad_input(other()))
}

/// Replaces a file of the same kind, all at once and durably, with one that only its owner can read.
pub fn write_toml<T: Serialize + DeserializeOwned>(path: &Path, value: &T) -> Result<(), Failure> {
    replaced_toml::<T>(path)?;
    let text = toml::to_string(value).or_bad_input(path.display())?;
    write_whole(path, |file| file.write_all(text.as_bytes()))
}

/// Replaces a file, all at once and durably, with one that only its owner can read.
pub fn write_whole(path: &Path, fill: impl FnOnce(&mut File) -> std::io::Result<()>) -> Result<(), Failure> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let write = || {
        fs::create_dir_all(folder)?;
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        fill(file.as_file_mut())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(folder)?.sync_all()
    };
    write().or_bad_input(path.display())
}

/// A file that is checked before the work, and written after it.
pub struct Output(PathBuf);

impl Output {
    /// It fails unless a `T` can be written there, in JSON.
    pub fn json<T: DeserializeOwned>(path: &Path) -> Result<Output, Failure> {
        replaced(path, |text| serde_json::from_str::<T>(text).ok())?;
        match fs::metadata(path) {
            // Opening a pipe would end it for its reader.
            Ok(file) if !file.is_file() && !file.is_dir() => Ok(()),
            Ok(_) => File::options().append(true).open(path).map(drop),
            Err(_) => File::create_new(path).and_then(|_| fs::remove_file(path)),
        }
        .or_bad_input(path.display())?;
        Ok(Output(path.to_owned()))
    }

    pub fn write(self, text: &str) -> Result<(), String> {
        fs::write(&self.0, text).map_err(|error| format!("{}: {error}", self.0.display()))
    }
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
