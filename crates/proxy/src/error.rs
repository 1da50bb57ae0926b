//! Errors with PostgreSQL's SQLSTATE codes.

use std::fmt::Display;

use pgwire::error::{ErrorInfo, PgWireError};
use trefoil_client::query::QueryError;
use trefoil_client::upload::Failure;

pub const CONNECTION_FAILURE: &str = "08006";
pub const NOT_SUPPORTED: &str = "0A000";
pub const DATA_EXCEPTION: &str = "22000";
pub const READ_ONLY: &str = "25006";
/// The class "syntax error or access rule violation".
pub const BAD_QUERY: &str = "42000";
pub const UNDEFINED_OBJECT: &str = "42704";
pub const DUPLICATE_TABLE: &str = "42P07";
pub const DATA_CORRUPTED: &str = "XX001";

/// A statement's failure.
#[derive(Debug)]
pub struct Error(Box<ErrorInfo>);

impl Error {
    pub fn new(code: &str, message: impl Display) -> Error {
        Error(Box::new(ErrorInfo::new("ERROR".into(), code.into(), message.to_string())))
    }

    /// The failure of a query that was sent with `prefix_len` bytes before the client's own `text`.
    pub fn of_query(error: QueryError, prefix_len: usize, text: &str) -> Error {
        let code = match &error {
            QueryError::Sql { .. } | QueryError::Failed(Failure::Refused(_)) => BAD_QUERY,
            QueryError::Data(_) => DATA_EXCEPTION,
            QueryError::Failed(Failure::Unavailable(_)) => CONNECTION_FAILURE,
            QueryError::Failed(Failure::Tampered(_)) => DATA_CORRUPTED,
        };
        let Error(mut info) = Error::new(code, &error);
        if let QueryError::Sql { span, help, .. } = error {
            let before = span.and_then(|span| text.get(..span.start.checked_sub(prefix_len)?));
            (info.position, info.hint) =
                (before.map(|before| (before.chars().count() + 1).to_string()), help);
        }
        Error(info)
    }

    pub fn into_info(self) -> Box<ErrorInfo> {
        self.0
    }
}

impl From<Error> for PgWireError {
    fn from(error: Error) -> PgWireError {
        PgWireError::UserError(error.0)
    }
}
