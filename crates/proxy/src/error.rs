//! Errors with PostgreSQL's SQLSTATE codes.

use std::fmt::Display;
use std::ops::Range;

use pgwire::error::{ErrorInfo, PgWireError};
use trefoil_client::query::QueryError;
use trefoil_client::upload::Failure;
use trefoil_protocol::query::Refusal;
use trefoil_sandbox::planning::{Cause, Read};

/// The network is unavailable.
pub const CONNECTION_FAILURE: &str = "08006";
pub const PROTOCOL_VIOLATION: &str = "08P01";
pub const NOT_SUPPORTED: &str = "0A000";
pub const DATA_EXCEPTION: &str = "22000";
pub const INVALID_TEXT: &str = "22P02";
pub const BAD_COPY_FORMAT: &str = "22P04";
pub const NOT_NULL_VIOLATION: &str = "23502";
pub const ACTIVE_TRANSACTION: &str = "25001";
pub const READ_ONLY: &str = "25006";
pub const NO_TRANSACTION: &str = "25P01";
pub const FAILED_TRANSACTION: &str = "25P02";
pub const UNDEFINED_STATEMENT: &str = "26000";
pub const LOGIN_REFUSED: &str = "28000";
pub const DEPENDENT_OBJECTS: &str = "2BP01";
pub const UNDEFINED_CURSOR: &str = "34000";
pub const SERIALIZATION_FAILURE: &str = "40001";
/// The class "syntax error or access rule violation".
pub const BAD_QUERY: &str = "42000";
pub const UNDEFINED_OBJECT: &str = "42704";
pub const UNDEFINED_TABLE: &str = "42P01";
pub const DUPLICATE_CURSOR: &str = "42P03";
pub const DUPLICATE_STATEMENT: &str = "42P05";
pub const DUPLICATE_TABLE: &str = "42P07";
pub const LIMIT_EXCEEDED: &str = "54000";
pub const CANCELLED: &str = "57014";
pub const IO_ERROR: &str = "58030";
/// Tampering was detected.
pub const DATA_CORRUPTED: &str = "XX001";

/// PostgreSQL's words, on which drivers prepare the statement anew.
pub const CHANGED_RESULT_TYPE: &str = "cached plan must not change result type";

/// JDBC cuts a text at each semicolon, and its `executeQuery` takes only one statement.
const SET_APART: &str =
    "in JDBC, execute the SET by itself first. Any client can also connect with options=-c NAME=VALUE";

/// A statement's failure.
#[derive(Clone, Debug)]
pub struct Error {
    /// Its SQLSTATE.
    pub code: &'static str,
    /// What is wrong.
    pub message: String,
    /// How to repair it.
    pub hint: Option<String>,
    /// The bytes of the statement that are at fault.
    pub span: Option<Range<usize>>,
    /// Where they begin, in characters from 1.
    position: Option<usize>,
    /// What the planner on this machine has found, if it has read the query.
    pub(crate) cause: Cause,
}

impl Error {
    pub(crate) fn new(code: &'static str, message: impl Display) -> Error {
        Error {
            code,
            message: message.to_string(),
            hint: None,
            span: None,
            position: None,
            cause: Cause::Other,
        }
    }

    /// The failure of a query that was sent with `prefix_len` bytes before the client's own `text`.
    pub(crate) fn of_query(error: QueryError, prefix_len: usize, text: &str) -> Error {
        let code = match &error {
            QueryError::Sql { .. } | QueryError::Failed(Failure::Refused(_)) => BAD_QUERY,
            QueryError::Data(_) => DATA_EXCEPTION,
            QueryError::Failed(Failure::Unavailable(_)) | QueryError::TableMissing(_) => CONNECTION_FAILURE,
            QueryError::Failed(Failure::Tampered(_)) => DATA_CORRUPTED,
        };
        let QueryError::Sql { message, span, help } = error else {
            let hint = error.to_string().contains("`SET ").then(|| SET_APART.to_owned());
            return Error { hint, ..Error::new(code, error) };
        };
        let own =
            |span: Range<usize>| Some(span.start.checked_sub(prefix_len)?..span.end.checked_sub(prefix_len)?);
        Error { hint: help, ..Error::new(code, message) }.at(span.and_then(own), text)
    }

    /// What the planner on this machine has `found` of a `text` that had `prefix_len` bytes before it.
    pub(crate) fn of_reading<T>(
        found: Result<Read<T>, Refusal>,
        prefix_len: usize,
        text: &str,
    ) -> Result<T, Error> {
        let found = found.unwrap_or_else(|stopped| Err((Cause::Other, stopped)));
        found.map_err(|(cause, refusal)| Error { cause, ..Error::of_query(refusal.into(), prefix_len, text) })
    }

    /// The same error at another place, if `text` has it.
    pub(crate) fn at(self, span: Option<Range<usize>>, text: &str) -> Error {
        let span = span.filter(|span| text.get(span.clone()).is_some());
        let position = span.as_ref().map(|span| text[..span.start].chars().count() + 1);
        Error { span, position, ..self }
    }

    /// The same error of a `part`, with its place in the `whole` text that the part was sliced from.
    pub(crate) fn within(self, part: &str, whole: &str) -> Error {
        let before =
            part.as_ptr().addr().checked_sub(whole.as_ptr().addr()).and_then(|start| whole.get(..start));
        let span =
            self.span.zip(before).map(|(span, before)| span.start + before.len()..span.end + before.len());
        let position = self.position.zip(before).map(|(position, before)| position + before.chars().count());
        Error { span, position, ..self }
    }

    pub(crate) fn with_hint(self, hint: impl Display) -> Error {
        Error { hint: Some(hint.to_string()), ..self }
    }

    /// The same, for one who is shown another text.
    pub fn without_place(self) -> Error {
        Error { span: None, position: None, ..self }
    }

    pub(crate) fn into_info(self) -> Box<ErrorInfo> {
        let mut info = ErrorInfo::new("ERROR".into(), self.code.into(), self.message);
        (info.position, info.hint) = (self.position.map(|position| position.to_string()), self.hint);
        info.routine = (info.message == CHANGED_RESULT_TYPE).then(|| "RevalidateCachedQuery".to_owned());
        Box::new(info)
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Error {
        Error::new(IO_ERROR, error)
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        Error::of_query(failure.into(), 0, "")
    }
}

impl From<Error> for QueryError {
    fn from(Error { code, message, hint, span, .. }: Error) -> QueryError {
        match code {
            CONNECTION_FAILURE => Failure::Unavailable(message).into(),
            DATA_CORRUPTED => Failure::Tampered(message).into(),
            _ => QueryError::Sql { message, span, help: hint },
        }
    }
}

impl From<Error> for PgWireError {
    fn from(error: Error) -> PgWireError {
        PgWireError::UserError(error.into_info())
    }
}
