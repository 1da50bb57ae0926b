//! Public tables in a file that is named by its hash. docs/omop.md says how a network uses one.
//!
//! A [`Builder`] makes the file, which is an SQLite database. A [`Library`] is a folder of such files, and gives out
//! only bytes that match their names. SQLite stores the rows and finds them by key; what a query means is left to the
//! crate `sql`, so that it is PostgreSQL's meaning.
//!
//! A text is stored as it is, and any other value as its ordinal. Two further tables describe the rest:
//! `trefoil_tables` has the number of rows of each, and `trefoil_columns` the types and what is indexed.

mod build;
mod file;
mod library;
mod pages;
#[cfg(test)]
mod tests;
mod vfs;

pub use build::{BuildError, Builder, RowWriter};
pub use file::{Access, RowTest, TableStatistics, VocabularyError, VocabularyFile};
pub use library::{Download, Library, id_of};
use rusqlite::types::Value;
use trefoil_schema::{Datum, Type};

/// In SQLite's `user_version`.
const FORMAT: u32 = 1;

/// Columns of one kind store their values alike.
fn kind_of(ty: Type) -> String {
    match (ty, ty.scale()) {
        (Type::Text { .. }, _) => "text".to_owned(),
        (_, Some(0)) => "integer".to_owned(),
        (_, Some(scale)) => format!("decimal of scale {scale}"),
        _ => ty.to_string().to_lowercase(),
    }
}

/// `None` if the value is not of the type. An ordinal beyond 64 bits is stored as its digits.
fn stored(ty: Type, datum: &Datum) -> Option<Value> {
    match (ty, datum) {
        (_, Datum::Null) => Some(Value::Null),
        (Type::Text { .. }, Datum::Text(text)) => Some(Value::Text(text.clone())),
        _ => {
            let ordinal = ty.ordinal(datum)?;
            Some(ordinal.try_into().map_or_else(|_| Value::Text(ordinal.to_string()), Value::Integer))
        }
    }
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
