//! What can go wrong with a party's store and catalog.

use crate::ObjectId;

/// A failure of the store or the catalog. None of these texts holds anything secret.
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
    pub(crate) fn catalog(cause: impl std::fmt::Display) -> Self {
        Self::Catalog(cause.to_string())
    }

    pub(crate) fn damaged(id: &ObjectId) -> Self {
        Self::Damaged(Box::new(*id))
    }
}
