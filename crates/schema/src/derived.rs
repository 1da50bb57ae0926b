//! What each merge derives from the rows and stores beside them, so that no query has to work it out.
//!
//! Which structures a timeline has follows from what its schema declares: the indexes, and the columns' domains. They
//! are recorded with the schema, and readers go by that record alone. `docs/indexes.md` has the rules.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::index::{self, IndexKind};
use crate::{
    DatePart, DerivedColumn, Encoding, Field, SecondaryIndexLayout, Table, TableLayout, Year,
    derived_columns, thermometer,
};

/// One derived structure, and where it lies in its timeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DerivedStructure {
    pub kind: Derived,
    pub planes: Range<usize>,
}

/// What a derived structure holds. Each is defined on planes, whichever tables' columns lie there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Derived {
    /// A flag that says how a row stands to the other rows of its key.
    Column(DerivedColumn),
    /// `digit >= v`, for each `v` in turn that is neither zero nor a power of two.
    Thermometer { digit: Range<usize> },
    /// Another order of each chunk's rows. It is all zeros unless [`Sizes::indexed`](crate::Sizes::indexed) says otherwise.
    Order(SecondaryIndexLayout),
    /// A part of a date that is stored as its distance from the day `first`, and is no later than `last`. The part
    /// counts from zero.
    DatePart { days: Range<usize>, year: Year, first: i128, last: i128, part: DatePart },
    /// Whether an odd number of the ascending `flips` are at or below the number in `value`.
    Condition { value: Range<usize>, flips: Vec<u128> },
}

impl Derived {
    /// The planes that it is a function of, if it depends on no other row.
    pub fn row_inputs(&self) -> Option<Vec<usize>> {
        match self {
            Derived::Thermometer { digit: planes } | Derived::Condition { value: planes, .. } => {
                Some(planes.clone().collect())
            }
            Derived::DatePart { days, year, .. } => Some(days.clone().chain(year.planes.clone()).collect()),
            Derived::Column(_) | Derived::Order(_) => None,
        }
    }

    /// The number of planes that it takes.
    pub fn planes(&self) -> usize {
        match self {
            Derived::Column(_) | Derived::Condition { .. } => 1,
            Derived::Thermometer { digit } => (1 << digit.len()) - digit.len() - 1,
            Derived::Order(order) => order.planes(),
            Derived::DatePart { part, .. } => part.bits(),
        }
    }
}

/// Lays out the derived structures of a table group from the plane `next` on, and moves `next` past them.
pub(crate) fn for_table_group(
    tables: &[Table],
    members: &[TableLayout],
    order: Option<&Field>,
    next: &mut usize,
) -> Vec<DerivedStructure> {
    let indexes = index::of_table_group(tables, members);
    let mut kinds = Vec::new();
    for (member, index) in &indexes {
        kinds.extend(of_index(&tables[member.table], member, index));
    }
    for member in members {
        let table = &tables[member.table];
        kinds.extend(table.order_column.and_then(|date| date_part(table, member, date, DatePart::Month)));
    }
    kinds.extend(derived_columns::for_table_group(tables, members, order).into_iter().map(Derived::Column));
    kinds.extend(thermometer::digits(tables, members, &indexes).map(|digit| Derived::Thermometer { digit }));

    // Only a timeline with an order within its keys is scanned for records.
    kinds.retain(|kind| order.is_some() || !matches!(kind, Derived::Column(_)));

    let mut structures: Vec<DerivedStructure> = Vec::new();
    for kind in kinds {
        if structures.iter().all(|earlier| earlier.kind != kind) {
            let planes = *next..*next + kind.planes();
            *next = planes.end;
            structures.push(DerivedStructure { kind, planes });
        }
    }
    structures
}

/// What an index asks for, beside its thermometers.
fn of_index(table: &Table, member: &TableLayout, index: &IndexKind) -> Vec<Derived> {
    match *index {
        IndexKind::Column(_) | IndexKind::Partial { .. } => Vec::new(),
        IndexKind::Order { column, ref included } => {
            Vec::from_iter(SecondaryIndexLayout::new(table, member, column, included).map(Derived::Order))
        }
        IndexKind::WithinKey(ref columns) => {
            let records = columns.iter().flat_map(|&column| DerivedColumn::records(member.table, column));
            records.map(Derived::Column).collect()
        }
        IndexKind::DatePart { column, part } => Vec::from_iter(date_part(table, member, column, part)),
        IndexKind::Condition(ref rule) => {
            let (column, field) = (&table.columns[rule.column], &member.columns[rule.column]);
            let flips = rule.flips(column).filter(|flips| !flips.is_empty());
            Vec::from_iter(flips.map(|flips| Derived::Condition { value: field.value.clone(), flips }))
        }
    }
}

fn date_part(table: &Table, member: &TableLayout, column: usize, part: DatePart) -> Option<Derived> {
    let Field { value: days, year, .. } = member.columns[column].clone();
    let Encoding::Offset { min, max } = table.columns[column].encoding else { return None };
    Some(Derived::DatePart { days, year: year?, first: min, last: max, part })
}
