//! Why a query is refused, and where.

use std::fmt::Display;
use std::ops::Range;

use datafusion_common::DataFusionError;
use datafusion_sql::sqlparser::parser::ParserError;
use datafusion_sql::sqlparser::tokenizer::{Location, Span};
use trefoil_vocabulary::VocabularyError;

/// A query that is wrong, or that uses something unsupported.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct SqlError {
    /// What is wrong.
    pub message: String,
    /// The bytes of the query's text that are at fault.
    pub span: Option<Range<usize>>,
    /// How to repair it.
    pub help: Option<String>,
    /// What a caller may act on. No caller reads the words.
    pub cause: Cause,
}

/// The kinds of [`SqlError`] that some caller handles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Cause {
    /// Trefoil cannot do it, though the query may be right.
    OurLimit,
    /// A bare NULL could have several types.
    UntypedNull,
    /// A quoted text is no value of the type that it needs.
    InvalidText,
    /// This machine cannot read the vocabulary.
    NoVocabulary,
    /// The saved table with this place in the text has to be stored first.
    NotStored(usize),
    /// Anything else.
    Other,
}

impl From<VocabularyError> for SqlError {
    fn from(error: VocabularyError) -> SqlError {
        match error {
            VocabularyError::Mismatch(_) => SqlError::new(error.to_string()),
            VocabularyError::Unreadable(_) => SqlError::new(error.to_string())
                .help("try again once the vocabulary has been fetched")
                .because(Cause::NoVocabulary),
        }
    }
}

impl SqlError {
    /// An error with no place and no help.
    pub fn new(message: impl Into<String>) -> SqlError {
        SqlError { message: message.into(), span: None, help: None, cause: Cause::Other }
    }

    /// The same, for a caller that handles this `cause`.
    pub fn because(self, cause: Cause) -> SqlError {
        SqlError { cause, ..self }
    }

    pub(crate) fn unsupported(what: impl Display) -> SqlError {
        SqlError::new(format!("{what} is not supported")).because(Cause::OurLimit)
    }

    pub(crate) fn too_complex() -> SqlError {
        SqlError::new("the query is too long, or nests too deeply")
            .help("split it into several queries")
            .because(Cause::OurLimit)
    }

    /// The same, with how to repair it.
    pub fn help(self, help: impl Into<String>) -> SqlError {
        SqlError { help: Some(help.into()), ..self }
    }

    /// Marks a place in the query's `text`, unless a more precise one is marked already.
    pub(crate) fn at(self, span: Span, text: &str) -> SqlError {
        let place = || Some(offset(span.start, text)?..offset(span.end, text)?);
        SqlError { span: self.span.clone().or_else(place), ..self }
    }

    /// The same, for a place that DataFusion has kept.
    pub(crate) fn near(self, span: Option<datafusion_common::Span>, text: &str) -> SqlError {
        let location = |at: datafusion_common::Location| Location::new(at.line, at.column);
        self.at(span.map_or(Span::empty(), |span| Span::new(location(span.start), location(span.end))), text)
    }

    /// The parser gives its place only in words.
    pub(crate) fn from_parser(error: ParserError, text: &str) -> SqlError {
        let (ParserError::TokenizerError(message) | ParserError::ParserError(message)) = error else {
            return SqlError::too_complex();
        };
        let (message, place) = message.rsplit_once(" at Line: ").unwrap_or((&message, ""));
        let start = place
            .split_once(", Column: ")
            .and_then(|(line, column)| offset(Location::new(line.parse().ok()?, column.parse().ok()?), text));
        let start = start.unwrap_or_else(|| text.trim_end().len());
        let word = text[start..].split(char::is_whitespace).next().unwrap_or_default();
        SqlError {
            span: Some(start..start + word.len()),
            ..SqlError::new(format!("syntax error: {message}"))
        }
    }

    pub(crate) fn from_planner(error: &DataFusionError, text: &str) -> SqlError {
        let error = error.iter().next().unwrap_or(error);
        let span = error.diagnostic().and_then(|diagnostic| diagnostic.span);
        let message = error.find_root().message();
        // These quote the respelled query, which the researcher has never seen.
        let message = if message.contains("must appear in the GROUP BY") {
            "this column must appear in GROUP BY, or be used in an aggregate function"
        } else if message.contains("must appear in select list") {
            "with SELECT DISTINCT, ORDER BY may use only what is selected"
        } else if message.contains("cannot be nested") || message.contains("duplicate unqualified field") {
            "an aggregate cannot stand inside another, or in GROUP BY"
        } else {
            &message
        };
        SqlError::new(message).near(span, text)
    }
}

/// The byte at a line and a column, which count characters from 1.
fn offset(location: Location, text: &str) -> Option<usize> {
    let (line, column) = (location.line.checked_sub(1)?, location.column.checked_sub(1)?);
    let start: usize = text.split_inclusive('\n').take(line as usize).map(str::len).sum();
    Some(text[start..].char_indices().nth(column as usize).map_or(text.len(), |(at, _)| start + at))
}
