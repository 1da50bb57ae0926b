//! The *partitions* of a table: the values of one listed column, times the years of one date.
//!
//! `COMMENT ON COLUMN encounters.enc_type IS 'trefoil: partition'` declares such a column. Batches then say roughly how many
//! rows each *cell* has, so **partitions make more public**. See `docs/security.md`.

use serde::{Deserialize, Serialize};
use sqlparser::ast::ObjectName;

use crate::{Column, Datum, Domain, Privacy, Schema, Table, TablePrivacy, Type, calendar, privacy};

/// The word that declares a column.
pub(crate) const WORD: &str = "partition";
/// Settings of care are fewer. Diagnoses and drugs are more, and must never be counted in public.
const MAX_VALUES: usize = 16;

/// The columns by which a table is partitioned. With neither, it is one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partitioning {
    pub listed: Option<usize>,
    pub date: Option<usize>,
    /// True if the listed column has only [caps](crate::Cap), and batches declare no counts by it.
    pub is_only_capped: bool,
}

impl Partitioning {
    /// The listed column, if batches declare their counts by it.
    pub fn counted(self) -> Option<usize> {
        self.listed.filter(|_| !self.is_only_capped)
    }
}

/// The years from `first` to `last`. A NULL date counts as the year `i32::MIN`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Years {
    pub first: i32,
    pub last: i32,
}

impl Years {
    /// Any date, and NULL.
    pub const ALL: Years = Years { first: i32::MIN, last: i32::MAX };
    /// The one form of an empty range.
    pub const NONE: Years = Years { first: i32::MAX, last: i32::MIN };

    /// The years in both.
    pub fn and(self, other: Years) -> Years {
        let both = Years { first: self.first.max(other.first), last: self.last.min(other.last) };
        if both.first > both.last { Years::NONE } else { both }
    }

    /// The years in either, and those between.
    pub fn or(self, other: Years) -> Years {
        Years { first: self.first.min(other.first), last: self.last.max(other.last) }
    }

    /// The years in which the days from `first` to `last` lie.
    pub fn of_days(first: i128, last: i128) -> Years {
        let year = |day: i128| Some(calendar::civil(day.try_into().ok()?)?.0);
        Years { first: year(first).unwrap_or(i32::MIN), last: year(last).unwrap_or(i32::MAX) }
    }
}

/// Some cells of one table: the years for each of its [values](Table::partition_values).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cells(pub Vec<Years>);

impl Cells {
    /// These years of every value.
    pub fn of_years(table: &Table, years: Years) -> Cells {
        Cells(vec![years; table.partition_values().len()])
    }

    /// The whole table.
    pub fn all(table: &Table) -> Cells {
        Cells::of_years(table, Years::ALL)
    }

    /// Whether they are the whole table.
    pub fn is_all(&self) -> bool {
        self.0.iter().all(|&years| years == Years::ALL)
    }

    /// The cells in both.
    pub fn and(&self, other: &Cells) -> Cells {
        Cells(self.0.iter().zip(&other.0).map(|(ours, theirs)| ours.and(*theirs)).collect())
    }

    /// The cells in either, and for each value the years between.
    pub fn or(&self, other: &Cells) -> Cells {
        Cells(self.0.iter().zip(&other.0).map(|(ours, theirs)| ours.or(*theirs)).collect())
    }

    /// Whether some cell is in both.
    pub fn meets(&self, other: &Cells) -> bool {
        self.0.iter().zip(&other.0).any(|(ours, theirs)| ours.and(*theirs) != Years::NONE)
    }

    /// Whether it has every cell of `other`.
    pub fn covers(&self, other: &Cells) -> bool {
        self.and(other) == *other
    }

    /// Whether it has the cell of this value, by its place, and year.
    pub fn has(&self, (value, year): (usize, i32)) -> bool {
        (self.0[value].first..=self.0[value].last).contains(&year)
    }
}

impl Table {
    /// Whether it declares partitions.
    pub fn is_partitioned(&self) -> bool {
        self.partitioning != Partitioning::default()
    }

    /// All that the listed column can hold, in order and with NULL last. Without such a column there is only NULL.
    pub fn partition_values(&self) -> Vec<Datum> {
        let listed = self.partitioning.listed.map(|number| &self.columns[number]);
        let null = listed.is_none_or(|column| column.nullable).then_some(Datum::Null);
        listed.into_iter().flat_map(values).chain(null).collect()
    }

    /// The cell of a row that the table can hold. `listed` are its [values](Table::partition_values).
    pub fn cell_of(&self, listed: &[Datum], row: &[Datum]) -> (usize, i32) {
        let place = |number: usize| {
            let ordinal = self.columns[number].ty.ordinal(&row[number]);
            let value = ordinal.and_then(|ordinal| self.columns[number].ty.datum(ordinal));
            listed.partition_point(|other| other < value.as_ref().unwrap_or(&row[number]))
        };
        let day = self.partitioning.date.and_then(|number| Type::Date.ordinal(&row[number]));
        (
            self.partitioning.listed.map_or(0, place),
            day.map_or(i32::MIN, |day| Years::of_days(day, day).first),
        )
    }

    /// Such as `encounters (ED, IP; from 2020)`.
    pub fn describe_cells(&self, cells: &Cells) -> String {
        let kept = self.partition_values().into_iter().zip(&cells.0).filter(|it| *it.1 != Years::NONE);
        let values = Vec::from_iter(kept.map(|(value, _)| value.to_string()));
        let Years { first, last } = cells.0.iter().fold(Years::NONE, |all, &years| all.or(years));
        let years = match (first > i32::MIN, last < i32::MAX) {
            _ if values.is_empty() => Some("none".to_owned()),
            (true, true) => Some(format!("{first} to {last}")),
            (true, false) => Some(format!("from {first}")),
            (false, true) => Some(format!("to {last}")),
            (false, false) => None,
        };
        let values = (1..cells.0.len()).contains(&values.len()).then(|| values.join(", "));
        match Vec::from_iter(values.into_iter().chain(years)).join("; ") {
            which if which.is_empty() => self.name.clone(),
            which => format!("{} ({which})", self.name),
        }
    }
}

/// The first of a column's values: one more than a partition may have.
fn values(column: &Column) -> Vec<Datum> {
    let datum = |ordinal| column.ty.datum(ordinal);
    match &column.domain {
        Domain::Range { min, max } => (*min..=*max).take(MAX_VALUES + 1).filter_map(datum).collect(),
        Domain::Ordinals(list) => list.iter().copied().take(MAX_VALUES + 1).filter_map(datum).collect(),
        Domain::Strings(list) => list.iter().take(MAX_VALUES + 1).cloned().map(Datum::Text).collect(),
        Domain::Text { .. } => Vec::new(),
    }
}

/// Whether a column can be the listed one.
pub(crate) fn is_listed(column: &Column) -> bool {
    let has_type = matches!(column.ty, Type::Boolean | Type::SmallInt | Type::Integer | Type::BigInt)
        || matches!(column.ty, Type::Text { .. }) && !column.is_padded;
    has_type && (1..=MAX_VALUES).contains(&values(column).len())
}

/// Which columns can be, for a message.
pub(crate) fn listed_columns() -> String {
    format!("a VARCHAR or whole number whose CHECK allows at most {MAX_VALUES} values")
}

/// Applies a comment that declares a column a partition.
pub(crate) fn declare(name: &ObjectName, tables: &mut [Table]) -> Result<(), String> {
    let (table, number) = privacy::commented_column(name, tables)?;
    let column = &table.columns[number];
    let place = match column.ty {
        Type::Date => &mut table.partitioning.date,
        _ if is_listed(column) => &mut table.partitioning.listed,
        _ => return Err(format!("a partition is a DATE, or {}", listed_columns())),
    };
    match place.replace(number) {
        Some(_) => Err("a table can be partitioned by one listed column and one date".to_owned()),
        None => Ok(()),
    }
}

/// Why each partition that would publish the counts of a restricted column may not be in a new schema.
pub(crate) fn restricted(tables: &[Table]) -> impl Iterator<Item = String> {
    tables.iter().flat_map(|table| {
        let Partitioning { listed, date, .. } = table.partitioning;
        let is_restricted = |column: &&Column| {
            table.privacy == TablePrivacy::Sensitive
                || column.is_sensitive
                || matches!(column.privacy, Privacy::Patient | Privacy::Counted | Privacy::Identifier)
        };
        let why = "its counts become public, so it must be neither sensitive nor an identifier";
        let columns = listed.into_iter().chain(date).map(|column| &table.columns[column]);
        columns.filter(is_restricted).map(move |it| refusal(table, it, why))
    })
}

/// What can be said of the declarations only once the tables are laid out.
pub(crate) fn check(schema: &Schema) -> Result<(), String> {
    for (number, table) in schema.tables.iter().enumerate() {
        let Partitioning { listed, date, .. } = table.partitioning;
        for column in listed.into_iter().chain(date) {
            let why = if Some(column) == date && schema.table_layout(number).columns[column].year.is_none() {
                "give it, and the dates that it is indexed with, a CHECK of at most 256 years"
            } else if Some(column) == listed && [table.key_column, table.order_column].contains(&listed) {
                "the table's first index is on it"
            } else {
                continue;
            };
            return Err(refusal(table, &table.columns[column], why));
        }
    }
    Ok(())
}

fn refusal(table: &Table, column: &Column, why: &str) -> String {
    let is_capped = table.partitioning.is_only_capped && is_listed(column);
    let what = if is_capped { "have caps" } else { "be a partition" };
    format!("{}.{} cannot {what}: {why}", table.name, column.name)
}
