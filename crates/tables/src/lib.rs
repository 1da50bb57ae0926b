//! A researcher's own tables. docs/tables.md says how they are used.
//!
//! A table has no rows here. It is its *lineage*: the queries that were inserted into it, and those that made the
//! tables that they read. A [`Command`] such as `INSERT` or `DELETE` only changes the lineage. A query that reads a
//! table is [expanded](expand): it gets each of those queries as a `MATERIALIZED` CTE. So the text that the researcher
//! signs, that the policy judges and that the audit log keeps says all that was asked.
//!
//! Nothing here reads a file or asks a party. `trefoil_client::tables` does both.

mod change;
mod command;
mod expansion;
mod lineage;
mod references;
mod source;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use trefoil_operators::Heading;
pub use trefoil_sql::SqlError;

pub use change::apply;
pub use command::{Command, statements};
pub use expansion::{Expansion, expand};
pub use lineage::{Definition, Lineage};
pub use references::tables_read;

/// The most parts in one table, and the most text in all their lineages.
const MAX_PARTS: usize = 4096;
const MAX_LINEAGE_BYTES: usize = 64 << 20;

/// The tables that a statement names, as far as they exist.
pub type Tables = BTreeMap<Name, Table>;

/// The name of a table, folded to lower case unless it was quoted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    /// It is `None` for `public`. Any other schema exists as soon as it has a table.
    pub schema: Option<String>,
    pub table: String,
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.schema.iter().try_for_each(|schema| write!(f, "{schema}."))?;
        f.write_str(&self.table)
    }
}

/// A table: the union of its parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    pub name: Name,
    pub columns: Vec<Column>,
    pub parts: Vec<Part>,
    /// The definitions of the parts, and of all that they read.
    pub lineage: Lineage,
    /// Whether it ends with its session.
    pub is_temporary: bool,
    /// The other researchers who may read it.
    pub readers: Vec<String>,
}

/// A column of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub heading: Heading,
    /// The type that inserted values are cast to.
    pub sql_type: String,
    /// The expression for a row that is inserted without it.
    pub default: Option<String>,
}

/// The rows that one statement has put in a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The name of its definition.
    pub id: String,
    /// The columns that hold one whole number in all its rows. A statement about another number need not read it.
    pub constants: BTreeMap<String, i64>,
    pub source: RowSource,
    /// False once the parties have said that its rows cannot be stored beside a timeline.
    pub is_storable: bool,
}

/// What a part's rows are made from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowSource {
    /// Constants and reference tables alone.
    Public,
    /// The hospitals' rows, in whichever snapshot it is first read on.
    AnySnapshot,
    /// The hospitals' rows in the snapshot with this number.
    Snapshot(u64),
}

impl Table {
    /// Whether a table that another researcher has shared can do no more to a query than give it rows.
    pub fn is_sound(&self) -> bool {
        let is_plain =
            |sql_type: &str| sql_type.chars().all(|it| it.is_ascii_alphanumeric() || " ,()".contains(it));
        let is_a_type = |column: &Column| is_plain(&column.sql_type) && source::is_a_type(&column.sql_type);
        self.name.schema.is_none()
            && self.columns.iter().all(is_a_type)
            && self.lineage.is_sound(self.parts.iter().map(|part| &part.id))
    }

    /// The snapshots that its parts belong to, ascending.
    pub fn snapshots(&self) -> Vec<u64> {
        let mut numbers: Vec<u64> = self.parts.iter().filter_map(Part::snapshot).collect();
        numbers.sort_unstable();
        numbers.dedup();
        numbers
    }
}

impl Part {
    /// The snapshot that it belongs to, if it belongs to one.
    pub fn snapshot(&self) -> Option<u64> {
        if let RowSource::Snapshot(number) = self.source { Some(number) } else { None }
    }
}

/// Why a statement about tables fails. It has then changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TableError {
    #[error(transparent)]
    Sql(#[from] SqlError),
    #[error("relation \"{0}\" already exists")]
    Exists(Name),
    #[error("table \"{0}\" does not exist")]
    Missing(Name),
    #[error("the table {0} is read-only; hospitals add rows with `trefoil upload`")]
    ReadOnly(Name),
    #[error(
        "{} belongs to snapshot {}, and {} to snapshot {}, but a statement reads one snapshot; \
         `REFRESH TABLE {}` brings it to the newest",
        older.0, older.1, newer.0, newer.1, older.0
    )]
    TwoSnapshots { older: (Name, u64), newer: (Name, u64) },
    #[error("the table {0} would be made of too many statements; delete from it, or use another")]
    TooLarge(Name),
}

fn error(message: impl Into<String>) -> SqlError {
    SqlError { message: message.into(), span: None, help: None }
}

/// A name as SQL writes it.
fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn list(items: impl IntoIterator<Item = String>) -> String {
    items.into_iter().collect::<Vec<_>>().join(", ")
}
