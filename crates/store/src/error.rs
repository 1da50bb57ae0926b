//! What can go wrong with a party's store and catalog.

use std::error::Error;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::ObjectId;

/// Clients can ask again and again, so what is withheld from them is logged at most this often.
const WARNING_PERIOD: Duration = Duration::from_secs(1);

/// A failure of the store or the catalog. None of these texts holds a key or a share.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The object is missing, or differs from its commitment. Its other holder can repair it.
    #[error("share object {0} is missing or damaged")]
    Damaged(Box<ObjectId>),
    /// The object store failed, for instance because its disk is full.
    #[error("the object store failed: {0}")]
    Objects(#[from] object_store::Error),
    /// The object store answered, but not as one must.
    #[error("the object store {0}")]
    Inconsistent(&'static str),
    /// Nothing was written, since the writer's [`Permit`](crate::Permit) is not in the store.
    #[error("the permit to write shares has been revoked")]
    Revoked,
    /// The catalog could not be reached or written.
    #[error("the catalog failed: {0}")]
    Catalog(String),
    /// Another coordinator of this party has taken over, so this one may no longer write.
    #[error("another coordinator of this party has taken over")]
    Fenced,
    /// The catalog has lost a write of this coordinator, which must forget all that it knows and start over.
    #[error("the catalog has gone back to an earlier state")]
    WentBack,
    /// The node's configuration names a store or a catalog that cannot be used.
    #[error("{0}")]
    Configuration(String),
}

impl StoreError {
    /// What others may be told. The party's own paths and hosts go to its log alone.
    pub(crate) fn for_others(&self) -> String {
        static LAST_WARNING: Mutex<Option<Instant>> = Mutex::new(None);
        let what = match self {
            Self::Objects(_) => "its store fails, and may be full",
            Self::Catalog(_) => "its catalog fails, and may be full",
            Self::Configuration(_) => "its store or its catalog cannot be used",
            Self::Damaged(_) | Self::Inconsistent(_) | Self::Revoked | Self::Fenced | Self::WentBack => {
                return self.to_string();
            }
        };
        let mut last = LAST_WARNING.lock();
        if last.is_none_or(|last| last.elapsed() >= WARNING_PERIOD) {
            *last = Some(Instant::now());
            tracing::warn!(error = %self, "a request has failed");
        }
        format!("{what}; the coordinator's log says why")
    }

    pub(crate) fn catalog(cause: impl std::fmt::Display) -> Self {
        Self::Catalog(cause.to_string())
    }

    pub(crate) fn damaged(id: &ObjectId) -> Self {
        Self::Damaged(Box::new(*id))
    }
}

/// An error, its source, and so on.
pub(crate) fn causes<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
}
