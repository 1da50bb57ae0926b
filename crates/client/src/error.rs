//! How a query fails.

use trefoil_operators::DataError;
use trefoil_protocol::query::Refusal;
use trefoil_sql::Dated;
use trefoil_store::upload::Failure;
use trefoil_wire::Party;

/// Why a query has no result.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    /// The text is wrong, is not supported, or is against the policy.
    #[error("{message}")]
    Sql {
        /// What is wrong.
        message: String,
        /// The bytes of the text that are at fault.
        span: Option<std::ops::Range<usize>>,
        /// How to repair it.
        help: Option<String>,
    },
    /// The query ran, and the data made it fail.
    #[error(transparent)]
    Data(#[from] DataError),
    /// Anything else.
    #[error(transparent)]
    Failed(#[from] Failure),
}

impl QueryError {
    /// The same, with its place in the text before that was given a date.
    pub(crate) fn in_written_text(self, sql: &Dated) -> QueryError {
        let QueryError::Sql { message, span, help } = self else { return self };
        QueryError::Sql { message, span: span.map(|span| sql.written(span)), help }
    }

    /// One party's refusal. All three find the same fault in a text, so there the party is not named.
    pub(crate) fn at(refusal: Refusal, party: Party) -> QueryError {
        match refusal {
            Refusal::Failed(failure) => failure.at(party).into(),
            sql => sql.into(),
        }
    }
}

impl From<Refusal> for QueryError {
    fn from(refusal: Refusal) -> QueryError {
        match refusal {
            Refusal::Sql { message, span, help } => QueryError::Sql { message, span, help },
            Refusal::Failed(failure) => QueryError::Failed(failure),
        }
    }
}
