//! A node's settings on disk. If a passphrase or a command guards the store's key, that key seals the other secrets.

use std::path::Path;

use serde::Deserialize;
use toml::{Table, Value};
use trefoil_node::{Config, KeySource};
use trefoil_store::StoreKey;

use crate::failure::{Blame, Failure};
use crate::files;

/// How a sealed value begins.
const SEALED: &str = "sealed:";
/// The node's own key, the party's signing key, and the store's address, which may have a password.
const SECRETS: [&[&str]; 3] = [&["credential", "key"], &["duty", "coordinator", "signing_key"], &["store"]];

fn text_at<'a>(settings: &'a mut Value, path: &[&str]) -> Option<&'a mut String> {
    match path.iter().try_fold(settings, |value, name| value.get_mut(name))? {
        Value::String(text) => Some(text),
        _ => None,
    }
}

/// How the node with the settings in this file comes by its store's key.
pub fn key_source(path: &Path) -> Result<Option<KeySource>, Failure> {
    #[derive(Deserialize)]
    struct Unsealed {
        store_key: Option<KeySource>,
    }
    Ok(files::read_toml::<Unsealed>(path)?.store_key)
}

/// Reads the settings. They then have the store's key itself, so that a command for it is run once.
pub fn read(path: &Path) -> Result<Config, Failure> {
    let mut settings = Value::Table(files::read_toml::<Table>(path)?);
    let key = key_source(path)?.map(|source| source.key()).transpose().or_unavailable(path.display())?;
    for secret in SECRETS {
        let Some(text) = text_at(&mut settings, secret) else { continue };
        let Some(sealed) = text.strip_prefix(SEALED) else { continue };
        let unsealed = key.as_ref().and_then(|key| key.unseal(sealed));
        *text = unsealed
            .ok_or("its secrets are sealed under another key, or are damaged")
            .or_unavailable(path.display())?;
    }
    let config = settings.try_into::<Config>().map_err(|error| error.message().to_owned());
    Ok(Config { store_key: key.map(KeySource::Key), ..config.or_bad_input(path.display())? })
}

/// Writes the settings, with their secrets sealed under `key`.
pub fn write_sealed(path: &Path, config: &Config, key: &StoreKey) -> Result<(), Failure> {
    let mut settings = Value::try_from(config).or_bad_input(path.display())?;
    for secret in SECRETS {
        if let Some(text) = text_at(&mut settings, secret) {
            *text = format!("{SEALED}{}", key.seal(text));
        }
    }
    files::write_toml(path, &settings)
}
