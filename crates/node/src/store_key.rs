//! How a node comes by the key of its party's store.

use std::num::NonZero;
use std::process::{Command, Stdio};

use aws_lc_rs::pbkdf2;
use serde::{Deserialize, Serialize};
use trefoil_store::{Digest, StoreError, StoreKey};
use trefoil_wire::random_bytes;

/// The variable that holds the passphrase.
pub const PASSPHRASE_VARIABLE: &str = "TREFOIL_STORE_PASSPHRASE";
/// As OWASP advises for PBKDF2 with SHA-256 (2023).
const ITERATIONS: NonZero<u32> = NonZero::new(600_000).unwrap();

/// The key, or the way to it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum KeySource {
    /// It is in the settings, like the node's other keys.
    Key(StoreKey),
    /// This shell command prints it.
    Command(String),
    /// It is masked by a hash of the passphrase in [`PASSPHRASE_VARIABLE`].
    Passphrase {
        /// The key under the mask.
        masked: StoreKey,
        /// Makes the mask one of its kind.
        salt: Digest,
        /// Of the hash.
        iterations: NonZero<u32>,
        /// The key's, by which a wrong passphrase is known.
        fingerprint: Digest,
    },
}

fn mask(passphrase: &str, salt: &Digest, iterations: NonZero<u32>) -> [u8; 32] {
    let mut mask = [0; 32];
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, iterations, &salt.0, passphrase.as_bytes(), &mut mask);
    mask
}

impl KeySource {
    /// The passphrase that this process was given.
    pub fn passphrase() -> Result<String, StoreError> {
        let missing =
            || StoreError::Configuration(format!("the store's passphrase must be in {PASSPHRASE_VARIABLE}"));
        std::env::var(PASSPHRASE_VARIABLE).ok().filter(|text| !text.is_empty()).ok_or_else(missing)
    }

    /// Puts a key under a passphrase.
    pub fn under_passphrase(key: &StoreKey, passphrase: &str) -> Self {
        let (salt, fingerprint) = (Digest(random_bytes()), Digest(key.fingerprint()));
        Self::Passphrase {
            masked: key.masked(&mask(passphrase, &salt, ITERATIONS)),
            salt,
            iterations: ITERATIONS,
            fingerprint,
        }
    }

    /// The key. It may take a while.
    pub fn key(&self) -> Result<StoreKey, StoreError> {
        let failure = |why: String| StoreError::Configuration(format!("cannot get the store's key: {why}"));
        match self {
            Self::Key(key) => Ok(key.clone()),
            Self::Command(command) => {
                let run = Command::new("sh").args(["-c", command]).stderr(Stdio::inherit()).output();
                let output = run.map_err(|error| failure(error.to_string()))?;
                if !output.status.success() {
                    return Err(failure(format!("its command ended with {}", output.status)));
                }
                String::from_utf8_lossy(&output.stdout).parse()
            }
            Self::Passphrase { masked, salt, iterations, fingerprint } => {
                let key = masked.masked(&mask(&Self::passphrase()?, salt, *iterations));
                if key.fingerprint() == fingerprint.0 {
                    Ok(key)
                } else {
                    Err(failure("the passphrase is wrong".into()))
                }
            }
        }
    }
}
