//! An error, as the page shows it.

use std::fmt::Display;

use hyper::{Body, Response, StatusCode};
use serde::Serialize;
use trefoil_client::query::QueryError;
use trefoil_client::upload::Failure;

#[derive(Debug, Serialize)]
pub struct Problem {
    #[serde(skip)]
    status: StatusCode,
    title: &'static str,
    pub message: String,
    help: Option<String>,
    /// The part of the text that is at fault, in UTF-16 units, as a browser counts.
    span: Option<[usize; 2]>,
}

impl Problem {
    pub fn new(status: StatusCode, message: impl Display) -> Problem {
        Problem { status, title: "Refused", message: message.to_string(), help: None, span: None }
    }

    pub fn bad_input(message: impl Display) -> Problem {
        Problem::new(StatusCode::BAD_REQUEST, message)
    }

    /// The failure of a `statement`, which is a slice of the text `sql`.
    pub fn of_query(error: QueryError, statement: &str, sql: &str) -> Problem {
        let start = statement.as_ptr().addr().checked_sub(sql.as_ptr().addr());
        let units = |bytes: usize| Some(sql.get(..start?.checked_add(bytes)?)?.encode_utf16().count());
        match error {
            QueryError::Sql { message, span, help } => {
                let span = span.and_then(|span| Some([units(span.start)?, units(span.end)?]));
                Problem { help, span, ..Problem::bad_input(message) }
            }
            QueryError::TableMissing(_) => Failure::Unavailable(error.to_string()).into(),
            QueryError::Data(error) => Problem { title: "No answer", ..Problem::bad_input(error) },
            QueryError::Failed(failure) => failure.into(),
        }
    }

    pub fn into_response(self) -> Response<Body> {
        let mut response = crate::api::json(&self);
        *response.status_mut() = self.status;
        response
    }
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Problem {
        let (status, title) = match failure {
            Failure::Refused(_) => (StatusCode::BAD_REQUEST, "Refused"),
            Failure::Unavailable(_) => {
                (StatusCode::SERVICE_UNAVAILABLE, "The network is unavailable; try again")
            }
            Failure::Tampered(_) => (StatusCode::BAD_GATEWAY, "Tampering detected; tell the operators"),
        };
        Problem { title, ..Problem::new(status, failure) }
    }
}

impl From<std::io::Error> for Problem {
    fn from(error: std::io::Error) -> Problem {
        Problem::new(StatusCode::INTERNAL_SERVER_ERROR, error)
    }
}
