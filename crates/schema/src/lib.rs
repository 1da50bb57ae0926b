//! Tables, public domains, and the layout of their bits.
//!
//! Everything here is public knowledge. A [`Schema`] is read from a DDL file. Each [`Column`] has
//! a [`Domain`], the values that it may hold, and an [`Encoding`], which turns a value into the
//! fewest bits that keep its order. Tables are stored in [`TableGroup`] groups, whose [`Layout`] says
//! which plane holds which bit. [`Sizes`] are the padded row counts of one snapshot, and its [`Structure`]s.
//!
//! A network's schema changes. Each [`SchemaVersion`] is recorded with its layouts, and stored data is read by
//! that record alone.

mod alter;
pub mod calendar;
mod cap;
mod change;
mod check;
mod clauses;
mod column;
mod constant;
mod counts;
mod datum;
mod ddl;
mod derived_columns;
mod extract;
mod foreign_keys;
mod keys;
mod layout;
mod legacy;
mod lists;
pub mod numbered;
mod partition;
mod privacy;
mod reference;
mod rule;
mod saved;
mod set;
mod sizes;
mod structure;
mod token_check;
mod unique_key;
mod version;
pub mod vocabulary;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use structure::sorted;

pub use cap::Cap;
pub use change::Change;
pub use column::{Column, Domain, Encoding};
pub use counts::{Counts, Grid};
pub use datum::{Datum, Type};
pub use ddl::SchemaError;
pub use derived_columns::DerivedColumn;
pub use keys::KeyBounds;
pub use layout::{Field, Layout, TableGroup, TableLayout, Year};
pub use legacy::Capacity;
pub use lists::{List, WITHDRAWN_PATIENTS};
pub use partition::{Cells, Partitioning, Years};
pub use privacy::{Privacy, TablePrivacy};
pub use reference::Reference;
pub use rule::Rule;
pub use saved::{Fraction, SavedColumn, SavedTable};
pub use set::{Set, SizedSet};
pub use sizes::{Extent, Sizes};
pub use structure::{Moves, Order, STRUCTURES_FORMAT, Selection, Structure};
pub use token_check::TokenCheck;
pub use unique_key::UniqueKey;
pub use version::{Definition, SchemaRecord, SchemaVersion};
pub use vocabulary::{Vocabulary, VocabularyId};

/// The column, in any table, in which a hospital's rows must hold its own number.
pub const HOSPITAL_COLUMN: &str = "hospital_id";

/// The tables of a network, and how they are stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// In the order of the DDL. A table's number is its place here.
    pub tables: Vec<Table>,
    /// In the order of their first tables. A table group's number is its place here.
    pub table_groups: Vec<TableGroup>,
    /// The public tables, which are not among `tables`.
    pub references: Vec<Reference>,
    /// The file that has the rows of some of those.
    pub vocabulary: Option<Vocabulary>,
    /// That of the key under which hospitals make their tokens. Only an uploader needs it, so a planner is not sent it.
    #[serde(skip)]
    pub token_check: Option<TokenCheck>,
    /// What the DDL says and this release cannot honour. See [`Schema::check_declarations`].
    unheeded: Vec<String>,
    /// See [`Schema::why_unknown`].
    misread: BTreeMap<String, String>,
    /// The sets that merges are to store. A planner goes by the manifest, so it is not sent them.
    #[serde(skip)]
    sets: Vec<set::Wanted>,
    /// False under a stored format that has no structures. See [`SchemaVersion::in_format`].
    stores_structures: bool,
}

/// One table of the schema.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// Folded to lower case unless the DDL quotes it.
    pub name: String,
    /// In the order of the DDL.
    pub columns: Vec<Column>,
    /// The `CHECK`s that are not in the columns' domains. Only an uploader needs them, so a planner is not sent them.
    #[serde(skip)]
    pub rules: Vec<Rule>,
    /// They hold only within a batch, so a planner is not sent them either.
    #[serde(skip)]
    pub unique_keys: Vec<UniqueKey>,
    /// The names that `ALTER TABLE` has done away with, and a hospital's file may still have. Each comes with the column's
    /// name now, unless that was dropped.
    #[serde(skip)]
    pub former_names: BTreeMap<String, Option<String>>,
    /// The columns by which a hospital names rows that it corrects: the primary key, or one that a comment declares. Any
    /// number of rows may have one key, so a planner is not sent it.
    #[serde(skip)]
    pub row_key: Vec<usize>,
    /// The number of the table group that stores the table.
    pub table_group: usize,
    /// The column that is the table group's key, if the table has an index.
    pub key_column: Option<usize>,
    /// The column that orders the table's rows within a key, if its index has one.
    pub order_column: Option<usize>,
    /// The columns of each index after the first.
    pub further_indexes: Vec<Vec<usize>>,
    /// The columns by which batches declare their counts.
    pub partitioning: Partitioning,
    /// The caps on the listed one of those. A planner goes by what batches have proved, so it is not sent them.
    #[serde(skip)]
    pub caps: Vec<Cap>,
    /// What the disclosure policy takes the whole table for.
    pub privacy: TablePrivacy,
}

impl Schema {
    /// Reads `CREATE TABLE`, `ALTER TABLE`, `CREATE INDEX`, `COMMENT ON` and `INSERT` statements, for a network whose hospitals are
    /// numbered from 1 to `hospitals`.
    pub fn parse(ddl: &str, hospitals: u32) -> Result<Schema, SchemaError> {
        let ddl::Tables { secret: mut tables, references, vocabulary, token_check, unheeded, misread, sets } =
            ddl::tables(ddl, hospitals)?;
        let table_groups = layout::table_groups(&mut tables)?;
        let mut schema = Schema {
            tables,
            table_groups,
            references,
            vocabulary,
            token_check,
            unheeded,
            misread,
            sets: Vec::new(),
            stores_structures: true,
        };
        partition::check(&schema).map_err(SchemaError::new)?;
        match set::declared(&schema, &sets) {
            Ok(sets) => schema.sets = sets,
            Err(why) => schema.unheeded.push(why),
        }
        if sorted::asked_for(&schema).len() > sorted::MAX_ORDERS {
            schema
                .unheeded
                .push(format!("the indexes ask for more than {} further orders", sorted::MAX_ORDERS));
        }
        Ok(schema)
    }

    /// The clause, which an earlier release took, for which this table's rows may differ from PostgreSQL's.
    /// No query may read such a table.
    pub fn why_unknown(&self, table: &str) -> Option<&String> {
        self.misread.get(table).or_else(|| self.reference(table)?.unknown.as_ref())
    }

    /// Whether its stored format lets a batch claim caps, and a bound on its keys.
    pub fn records_bounds(&self) -> bool {
        self.stores_structures
    }

    /// The number of the table with exactly this name.
    pub fn table_number(&self, name: &str) -> Option<usize> {
        self.tables.iter().position(|table| table.name == name)
    }

    /// The secret table with exactly this name.
    pub fn table(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| table.name == name)
    }

    /// The public table with exactly this name.
    pub fn reference(&self, name: &str) -> Option<&Reference> {
        self.references.iter().find(|reference| reference.table.name == name)
    }

    /// All tables that a query can name, secret and public.
    pub fn all_tables(&self) -> impl Iterator<Item = &Table> {
        self.tables.iter().chain(self.references.iter().map(|reference| &reference.table))
    }

    /// Where a table's rows lie among the planes of its table group.
    pub fn table_layout(&self, table: usize) -> &TableLayout {
        self.table_groups[self.tables[table].table_group].layout.member(table)
    }
}

impl Table {
    /// The number of the column with exactly this name.
    pub fn column_number(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }

    /// The column with exactly this name.
    pub fn column(&self, name: &str) -> Option<&Column> {
        self.columns.iter().find(|column| column.name == name)
    }

    /// The names of the columns that its rows are sorted by: none, the key, or the key and the order.
    pub fn index(&self) -> Vec<&str> {
        let columns = [self.key_column, self.order_column].into_iter().flatten();
        columns.map(|column| self.columns[column].name.as_str()).collect()
    }
}
