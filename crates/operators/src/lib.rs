//! SQL values and relational operators as circuits.
//!
//! A [`Value`] is a secret column with a public domain, and a [`Table`] is columns with a secret flag
//! for the rows that are really there. Operators turn tables into tables by adding gates to a
//! circuit. What they build depends on domains and shapes alone, never on the data.

mod aggregate;
mod clustered;
pub mod dated;
mod expression;
mod faults;
mod group_lookup;
mod hashed_set;
mod lookup;
mod moves;
mod number;
mod ordered;
mod result;
pub mod segments;
mod table;
mod tiles;
mod value;

pub use aggregate::{
    Fold, Grouping, KeyCount, KeyCounts, Part, Partial, aggregate_listed_groups,
    gates_to_count_keys_in_index, weighted_percentiles,
};
pub use expression::{Steps, error_of_constant, membership_test, restrictions, share_tables};
pub use faults::{Faults, claim_at_most};
pub use group_lookup::GroupLookup;
pub use moves::Copies;
pub use number::{Number, Sum};
pub use ordered::{Merged, Ordered};
pub use result::{
    CellChecks, DataError, Finished, Heading, Kind, OnSmall, Page, ResultLayout, Room, Rows, Suppression,
    Tariff, finish, first_rows, mark_headings,
};
pub use table::Table;
pub use tiles::tiles;
pub use value::{Listing, Set as Possible, Value};
