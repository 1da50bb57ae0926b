//! Why a query is refused, and where.

use std::ops::Range;

/// A query that is wrong, or that uses something unsupported.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct SqlError {
    /// What is wrong.
    pub message: String,
    /// The bytes of the query's text that are at fault.
    pub span: Option<Range<usize>>,
    /// How to mend it.
    pub help: Option<String>,
}
