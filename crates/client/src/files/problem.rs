//! What is wrong with an export, and where.

use std::fmt;

use trefoil_store::upload::Failure;

/// Something wrong with a file. It may quote the file, so it must stay on the hospital's machine.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Problem {
    /// The file, or the query.
    pub origin: String,
    /// Absent if the whole file is at fault.
    pub row: Option<RowPlace>,
    pub column: Option<String>,
    pub message: String,
    /// Whether the source is away or busy, so that the same command may work later.
    pub is_transient: bool,
}

impl From<Problem> for Failure {
    fn from(problem: Problem) -> Self {
        let kind = if problem.is_transient { Failure::Unavailable } else { Failure::Refused };
        kind(problem.to_string())
    }
}

/// Where a row is in its file. Both numbers count from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowPlace {
    /// The header is not a row.
    pub number: u64,
    /// The line of a CSV file on which the row starts.
    pub line: Option<u64>,
}

impl Problem {
    pub(super) fn of_source(source: impl fmt::Display, message: String) -> Problem {
        Problem { origin: source.to_string(), row: None, column: None, message, is_transient: false }
    }

    pub(super) fn unreadable(source: impl fmt::Display, error: impl fmt::Display) -> Problem {
        Problem::of_source(source, format!("cannot be read: {error}"))
    }
}

/// The start of a text, safe to print.
pub(super) fn quoted(text: &str) -> String {
    const MAX_CHARS: usize = 40;
    let start: String = text.chars().take(MAX_CHARS).collect();
    format!("'{}{}'", start.escape_debug(), if start.len() < text.len() { "..." } else { "" })
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.origin)?;
        if let Some(RowPlace { number, line }) = self.row {
            write!(f, ", row {number}")?;
            line.map_or(Ok(()), |line| write!(f, " (line {line})"))?;
        }
        if let Some(column) = &self.column {
            write!(f, ", column {column}")?;
        }
        write!(f, ": {}", self.message)
    }
}
