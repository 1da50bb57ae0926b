//! The keys that a node no longer talks to, whatever their certificates say.

use std::path::PathBuf;
use std::time::Duration;

use crate::{PublicKey, WireError};

/// How soon a revocation ends a connection that is open.
const RECHECK_PERIOD: Duration = Duration::from_secs(2);

/// A text file with a key in hexadecimal on each line, and comments after `#`. It is read at each handshake, so
/// a change needs no restart.
#[derive(Clone, Debug, Default)]
pub struct Revocations(pub Option<PathBuf>);

impl Revocations {
    /// The keys on the list.
    pub fn read(&self) -> Result<Vec<PublicKey>, WireError> {
        let Some(path) = &self.0 else { return Ok(Vec::new()) };
        let bad = |why: &dyn std::fmt::Display| WireError::Credentials(format!("{}: {why}", path.display()));
        let text = std::fs::read_to_string(path).map_err(|error| bad(&error))?;
        let keys =
            text.lines().filter_map(|line| line.split('#').next()).map(str::trim).filter(|it| !it.is_empty());
        keys.map(|key| key.to_owned().try_into().map_err(|error| bad(&error))).collect()
    }

    /// While the list cannot be read, nobody new is let in.
    pub(crate) fn admit(&self, key: &PublicKey) -> bool {
        let list = self.read().inspect_err(|error| tracing::error!(%error, "cannot read the revoked keys"));
        list.is_ok_and(|list| !list.contains(key))
    }

    /// Returns once `key` is on the list.
    pub(crate) async fn await_listing(&self, key: &PublicKey) {
        if self.0.is_none() {
            return std::future::pending().await;
        }
        while !self.read().is_ok_and(|list| list.contains(key)) {
            tokio::time::sleep(RECHECK_PERIOD).await;
        }
    }
}
