//! SQL text to a typed relational tree.

mod calendar;
mod error;
mod tree;

pub use error::SqlError;
pub use tree::*;

/// A query, in normal form.
#[derive(Clone, Debug)]
pub struct Statement {
    /// The rows of the answer. They have an order only if the root is a [`Rel::Sort`].
    pub rel: Rel,
    /// The columns of the answer. `rel` may have more, to sort by.
    pub fields: Vec<Field>,
    /// The source of ids for the columns that later rewrites add.
    pub ids: ColumnIds,
}

/// One column of a query's answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    /// Its heading.
    pub name: String,
    /// Where its values are; two fields may share a column.
    pub column: ColumnId,
    /// Whether this date is to SQL a timestamp (a date plus an interval is), and so prints with `00:00:00`.
    pub timestamp: bool,
}
