//! Which plane of a dataset holds which bit.
//!
//! A table group's rows are sorted by (key, order, table), with NULLs last and padding after all else.
//! Numbers run from the least significant plane. Every bit that stands for nothing is zero: the
//! whole of a padding row, the value under a NULL, the order of a table that has no order column,
//! and payload planes that a row's table does not use.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use trefoil_bits::bits_for;

use crate::legacy::SecondaryIndexLayout;
use crate::{Column, DerivedColumn, Encoding, SchemaError, Table, Type, calendar, derived_columns};

/// Dates that can span more years than this get no year planes: checking them would cost too much.
const MAX_STORED_YEARS: i32 = 256;

/// Tables whose indexes begin with a column of one name, or a single table with no index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableGroup {
    /// The name of the key column, or of the table if there is no key.
    pub name: String,
    pub layout: Layout,
}

/// The planes of a table group's dataset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The key. With none, the table group is one unsorted table, and padding may lie anywhere in it.
    pub key: Option<Field>,
    /// What orders rows within a key, if any table has an order column.
    pub order: Option<Field>,
    /// In the order in which rows that tie on key and order are kept. Tables with no order column
    /// come first, so their rows, whose order is zero, are the first of their key.
    pub tables: Vec<TableLayout>,
    /// The planes that the other columns of all tables are overlaid on.
    pub payload: Range<usize>,
    /// The planes below this number come from the hospital. The others are derived in a merge.
    pub batch_planes: usize,
    /// Set on row 0, on each row whose key differs from that of the row before, and on padding
    /// rows, which so belong to no key. NULL counts as one key. Present if `key` is.
    pub first_of_key: Option<usize>,
    /// Likewise for the pair (key, order): the first row of a day. Present if `order` is.
    pub first_of_order: Option<usize>,
    /// Without effect, but part of the digest of a record that an earlier release made.
    pub partitions: Vec<SecondaryIndexLayout>,
    /// What the last planes of a timeline hold.
    pub derived_columns: Vec<DerivedColumn>,
    /// The number of planes in a timeline. The dataset of an earlier release may have more, which nothing reads.
    pub planes: usize,
}

/// Where one table lies in its table group's planes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableLayout {
    /// The table's number in the schema.
    pub table: usize,
    /// The plane that is set on this table's rows. A row has at most one tag; padding has none.
    pub tag: usize,
    /// For each column, its planes, which mean something only where the tag is set.
    pub columns: Vec<Field>,
}

/// The planes of one column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    /// The value in the column's [`Encoding`].
    pub value: Range<usize>,
    /// Set where the value is NULL. A key or an order has it if any of its columns is nullable.
    pub null: Option<usize>,
    /// The year, for a date whose domain is narrow enough.
    pub year: Option<Year>,
}

/// The year of a date, stored beside it as its distance from `first`; zero where the date is NULL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Year {
    pub planes: Range<usize>,
    /// The year of the encoding's earliest date.
    pub first: i32,
    /// The year of its latest.
    pub last: i32,
}

impl Layout {
    /// Each kind of help that is stored, with its plane.
    pub fn derived_planes(&self) -> impl Iterator<Item = (DerivedColumn, usize)> {
        self.derived_columns.iter().copied().zip(self.planes - self.derived_columns.len()..)
    }

    /// Where a table of the schema lies, which must be one of this table group.
    pub fn member(&self, table: usize) -> &TableLayout {
        self.tables.iter().find(|member| member.table == table).expect("a table is in its family")
    }
}

impl Field {
    /// The planes that rows are sorted by, least significant first: the value, then the NULL flag.
    pub fn sort_planes(&self) -> impl Iterator<Item = usize> + use<> {
        self.value.clone().chain(self.null)
    }

    /// All its planes.
    pub fn planes(&self) -> impl Iterator<Item = usize> + use<> {
        self.sort_planes().chain(self.year.clone().into_iter().flat_map(|year| year.planes))
    }

    /// Lays a column out from the plane `next` on, and moves `next` past it.
    fn place(column: &Column, next: &mut usize) -> Field {
        let start = *next;
        *next += column.encoding.bits();
        Field::around(column, start..*next, next)
    }

    /// The same, for a column whose value has its planes already.
    fn around(column: &Column, value: Range<usize>, next: &mut usize) -> Field {
        let mut take = |planes: usize| {
            *next += planes;
            *next - planes..*next
        };
        let null = column.nullable.then(|| take(1).start);
        let year = stored_years(column).map(|(first, last)| Year {
            planes: take(bits_for(last.abs_diff(first).into())),
            first,
            last,
        });
        Field { value, null, year }
    }
}

fn stored_years(column: &Column) -> Option<(i32, i32)> {
    let (Type::Date, &Encoding::Offset { min, max }) = (column.ty, &column.encoding) else { return None };
    let year = |day: i128| Some(calendar::civil(day.try_into().ok()?)?.0);
    Some((year(min)?, year(max)?)).filter(|(first, last)| last - first < MAX_STORED_YEARS)
}

/// Groups the tables into table groups, and gives the indexed columns of each a common encoding.
pub(crate) fn table_groups(tables: &mut [Table]) -> Result<Vec<TableGroup>, SchemaError> {
    let key_name = |table: &Table| table.key_column.map(|key| table.columns[key].name.clone());
    let mut groups: Vec<(Option<String>, Vec<usize>)> = Vec::new();
    for (number, table) in tables.iter_mut().enumerate() {
        let key = key_name(table);
        table.table_group =
            groups.iter().position(|(name, _)| key.is_some() && *name == key).unwrap_or(groups.len());
        if table.table_group == groups.len() {
            groups.push((key, Vec::new()));
        }
        groups[table.table_group].1.push(number);
    }
    let table_group = |(key, members): (Option<String>, Vec<usize>)| {
        let name = key.unwrap_or_else(|| tables[members[0]].name.clone());
        Ok(TableGroup { name, layout: lay_out(tables, members)? })
    };
    groups.into_iter().map(table_group).collect()
}

/// Columns that several tables have indexes on must have the same planes in each. The columns keep their order if that
/// does it, since tables that begin alike then share more.
fn lay_out(tables: &mut [Table], members: Vec<usize>) -> Result<Layout, SchemaError> {
    let (shared, layout) = (shared_columns(tables, &members), lay_out_with(tables, members.clone(), &[])?);
    let planes = |&(table, column): &(usize, usize)| &layout.member(table).columns[column].value;
    let are_aligned =
        shared.iter().all(|alike| alike.iter().all(|column| planes(column) == planes(&alike[0])));
    if are_aligned { Ok(layout) } else { lay_out_with(tables, members, &shared) }
}

/// The payload begins with the values of the `shared` columns.
fn lay_out_with(
    tables: &mut [Table],
    mut members: Vec<usize>,
    shared: &[Vec<(usize, usize)>],
) -> Result<Layout, SchemaError> {
    let key = unify(tables, &members, |table| table.key_column)?;
    let order = unify(tables, &members, |table| table.order_column)?;
    members.sort_by_key(|&member| tables[member].order_column.is_some());

    let mut next = members.len();
    let key = key.map(|column| Field::place(&column, &mut next));
    let order = order.map(|column| Field::place(&column, &mut next));
    let mut payload = next..next;
    let place = |alike: &Vec<(usize, usize)>| {
        let planes = next..next + tables[alike[0].0].columns[alike[0].1].encoding.bits();
        next = planes.end;
        Vec::from_iter(alike.iter().map(|&column| (column, planes.clone())))
    };
    let (shared, mut layouts) = (BTreeMap::from_iter(shared.iter().flat_map(place)), Vec::new());
    for (tag, &member) in members.iter().enumerate() {
        let (table, own) = (&tables[member], shared.range((member, 0)..(member + 1, 0)));
        let mut next = own.map(|(_, planes)| planes.end).max().unwrap_or(payload.start);
        let field = |(number, column)| match (&key, &order) {
            (Some(key), _) if table.key_column == Some(number) => key.clone(),
            (_, Some(order)) if table.order_column == Some(number) => order.clone(),
            _ => match shared.get(&(member, number)) {
                Some(value) => Field::around(column, value.clone(), &mut next),
                None => Field::place(column, &mut next),
            },
        };
        let columns = table.columns.iter().enumerate().map(field).collect();
        layouts.push(TableLayout { table: member, tag, columns });
        payload.end = payload.end.max(next);
    }

    let batch_planes = payload.end;
    let mut planes = batch_planes;
    let mut derived = |wanted: bool| {
        planes += usize::from(wanted);
        wanted.then(|| planes - 1)
    };
    let (first_of_key, first_of_order) = (derived(key.is_some()), derived(order.is_some()));
    let derived_columns = derived_columns::for_table_group(tables, &layouts, order.as_ref());
    planes += derived_columns.len();
    Ok(Layout {
        key,
        order,
        tables: layouts,
        payload,
        batch_planes,
        first_of_key,
        first_of_order,
        partitions: Vec::new(),
        derived_columns,
        planes,
    })
}

/// Each set of columns, with their tables, that have one name and encoding and are in further indexes. In the same planes
/// they share a stored order, in which their tables can be joined.
fn shared_columns(tables: &[Table], members: &[usize]) -> Vec<Vec<(usize, usize)>> {
    let mut indexed = BTreeSet::new();
    for &member in members {
        let table = &tables[member];
        let is_in_payload = |&column: &usize| ![table.key_column, table.order_column].contains(&Some(column));
        indexed.extend(table.sorted_columns().flatten().filter(is_in_payload).map(|column| (member, column)));
    }
    let kind = |&(table, column): &(usize, usize)| {
        let Column { name, encoding, .. } = &tables[table].columns[column];
        (name, encoding)
    };
    let alike = |one| Vec::from_iter(indexed.iter().copied().filter(|other| kind(other) == kind(one)));
    BTreeSet::from_iter(indexed.iter().map(alike).filter(|alike| alike.len() > 1)).into_iter().collect()
}

/// Gives the chosen column of each member one encoding, and returns a column that can hold the
/// values of all of them.
fn unify(
    tables: &mut [Table],
    members: &[usize],
    choose: fn(&Table) -> Option<usize>,
) -> Result<Option<Column>, SchemaError> {
    let chosen: Vec<(usize, usize)> =
        members.iter().filter_map(|&member| Some((member, choose(&tables[member])?))).collect();
    let Some(&(first_table, first_column)) = chosen.first() else { return Ok(None) };
    let mut common = tables[first_table].columns[first_column].clone();
    for &(table, column) in &chosen {
        let column = &tables[table].columns[column];
        let union = common.encoding.union(&column.encoding).filter(|_| same_units(common.ty, column.ty));
        common.encoding = union.ok_or_else(|| {
            SchemaError::new(format!(
                "the indexes keep {}.{} ({}) together with {}.{} ({}); give them the same type",
                tables[first_table].name, common.name, common.ty, tables[table].name, column.name, column.ty
            ))
        })?;
        common.nullable |= column.nullable;
    }
    for (table, column) in chosen {
        tables[table].columns[column].encoding = common.encoding.clone();
    }
    Ok(Some(common))
}

pub(crate) fn same_units(a: Type, b: Type) -> bool {
    a == b
        || matches!((a, b), (Type::Text { .. }, Type::Text { .. }))
        || a.scale().is_some_and(|s| b.scale() == Some(s))
}
