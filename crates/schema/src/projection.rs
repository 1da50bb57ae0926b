//! Which tables are also kept in a projection: their own rows alone, in the timeline's order.
//!
//! Work on a table that is a twelfth of its timeline costs a twelfth there. What is copied follows from
//! the schema and the public sizes. A declared projection may have the rows of further tables, such as the one that
//! describes the patients, so that a whole query can be answered in it.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{DerivedColumn, Extent, Field, Layout, Schema, Subset, Table, TableLayout};

/// A table gets a copy if its timeline is at least so many times as long...
const LEAST_RATIO: usize = 6;
/// ...and has so many rows. In a shorter one, gates cost less than the rounds of moving a bit.
const LEAST_ROWS: usize = 1 << 18;
/// Each copy takes some 20 planes of the timeline's length, and 700 gates a row in every merge.
const MAX_COPIES: usize = 2;
/// A copy has the narrowest columns that fit in so many planes.
const MAX_COLUMN_PLANES: usize = 64;

/// A projection that the schema declares is stored if its timeline is at least so many times as long.
const LEAST_DECLARED_RATIO: usize = 2;

/// `COMMENT ON TABLE name IS 'trefoil: projection (column, other.column, ...)'`. The table has a projection beside the
/// usual ones. It has the rows of each table that is named, with their dates and these columns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeclaredProjection {
    pub table: usize,
    /// The columns of each of its tables.
    pub columns: BTreeMap<usize, Vec<usize>>,
}

impl DeclaredProjection {
    /// Reads what follows the word `projection` in a comment on the table `name`.
    pub(crate) fn parse(name: &str, list: &str, tables: &[Table]) -> Result<DeclaredProjection, String> {
        let indexed = |name: &str| {
            let table = tables.iter().position(|table| table.name == name && table.key_column.is_some());
            table.ok_or(format!("there is no table {name} with an index"))
        };
        let table = indexed(name)?;
        let list = list.trim().strip_prefix('(').and_then(|list| list.strip_suffix(')'));
        let mut columns = BTreeMap::from([(table, Vec::new())]);
        for item in list.ok_or("write projection (column, ...)")?.split(',').map(str::trim) {
            let (owner, column) = item.split_once('.').unwrap_or((name, item));
            let number = indexed(owner)?;
            if tables[number].table_group != tables[table].table_group {
                return Err(format!("{owner} is not in the same timeline"));
            }
            let column = tables[number].column_number(column).ok_or(format!("there is no column {item}"))?;
            columns.entry(number).or_default().push(column);
        }
        Ok(DeclaredProjection { table, columns })
    }
}

/// What the projection of one table holds. Planes go by the numbers that they have in the timeline.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ProjectionLayout {
    /// The number in the schema of the table that it is named after.
    pub table: usize,
    /// The planes of the derived structures that are functions of its rows, and then those from hospitals.
    pub planes: Vec<usize>,
    /// The derived columns, each with its plane.
    pub derived_columns: Vec<(DerivedColumn, usize)>,
    /// Which of the table's rows it has, unless it has all.
    pub subset: Option<Subset>,
}

impl ProjectionLayout {
    /// The projection that a merge would store of a table.
    pub fn new(schema: &Schema, table: usize) -> ProjectionLayout {
        let Some(declared) = schema.declared_projection(table) else {
            return ProjectionLayout::with_columns(schema, table, None);
        };
        let (mut planes, mut derived_columns) = (Vec::new(), Vec::new());
        for (&member, columns) in &declared.columns {
            let own = ProjectionLayout::with_columns(schema, member, Some(columns));
            planes.extend(own.planes);
            derived_columns.extend(own.derived_columns);
        }
        ProjectionLayout {
            table,
            planes: once_each(planes),
            derived_columns: once_each(derived_columns),
            subset: None,
        }
    }

    /// The tables whose rows it has: those whose tags are among its planes.
    pub fn tables<'a>(&'a self, layout: &'a Layout) -> impl Iterator<Item = &'a TableLayout> {
        layout.tables.iter().filter(|member| self.planes.contains(&member.tag))
    }

    /// The projection of some of a table's rows, with its date and these columns.
    pub(crate) fn of_subset(schema: &Schema, table: usize, columns: &[usize], subset: Subset) -> Self {
        let mut layout = ProjectionLayout::with_columns(schema, table, Some(columns));
        // A record among all of a key's rows is not one among some.
        layout.derived_columns.retain(|(column, _)| !matches!(column, DerivedColumn::Record { .. }));
        ProjectionLayout { subset: Some(subset), ..layout }
    }

    fn with_columns(schema: &Schema, table: usize, declared: Option<&[usize]>) -> ProjectionLayout {
        let planes = schema.copied_planes(table, declared);
        let derived_columns = schema.copied_derived_columns(table, &planes);
        let planes = [schema.functions_of_rows(table, &planes), planes].concat();
        ProjectionLayout { table, planes, derived_columns, subset: None }
    }
}

/// Manifests are signed as they are encoded, so a projection of a whole table keeps the form that it had before there
/// were others. Those begin with this number, which no table has.
const PARTIAL_MARK: usize = u32::MAX as usize;

impl Serialize for ProjectionLayout {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let ProjectionLayout { table, planes, derived_columns, subset } = self;
        match subset {
            None => (table, planes, derived_columns).serialize(serializer),
            Some(subset) => (PARTIAL_MARK, table, planes, derived_columns, subset).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for ProjectionLayout {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(5, ProjectionVisitor)
    }
}

struct ProjectionVisitor;

impl<'de> Visitor<'de> for ProjectionVisitor {
    type Value = ProjectionLayout;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a projection")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<ProjectionLayout, A::Error> {
        let first: usize = next(&mut fields)?;
        let is_partial = first == PARTIAL_MARK;
        Ok(ProjectionLayout {
            table: if is_partial { next(&mut fields)? } else { first },
            planes: next(&mut fields)?,
            derived_columns: next(&mut fields)?,
            subset: if is_partial { Some(next(&mut fields)?) } else { None },
        })
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| Error::custom("a projection is cut short"))
}

/// Different tables' columns may lie in the same planes.
fn once_each<T: PartialEq>(items: Vec<T>) -> Vec<T> {
    let mut kept = Vec::new();
    for item in items {
        if !kept.contains(&item) {
            kept.push(item);
        }
    }
    kept
}

/// The projections that are worth storing.
pub(crate) fn worthwhile(
    schema: &Schema,
    table_groups: &[Extent],
    table_rows: &[usize],
) -> Vec<ProjectionLayout> {
    let of_table_group = |(table_group, extent): (&crate::TableGroup, &Extent)| {
        let rows =
            |table| schema.copied_tables(table).iter().map(|&member| table_rows[member]).sum::<usize>();
        let is_small = |&table: &usize| extent.rows >= LEAST_ROWS.max(LEAST_RATIO * rows(table));
        let copyable = || table_group.layout.copyable(table_rows);
        let usual: Vec<usize> = copyable().filter(is_small).take(MAX_COPIES).collect();
        let is_declared = |&table: &usize| {
            schema.declared_projection(table).is_some()
                && extent.rows >= LEAST_ROWS.max(LEAST_DECLARED_RATIO * rows(table))
        };
        copyable().filter(|table| usual.contains(table) || is_declared(table)).collect::<Vec<_>>()
    };
    let tables = schema.table_groups.iter().zip(table_groups).flat_map(of_table_group);
    tables.map(|table| ProjectionLayout::new(schema, table)).collect()
}

impl Layout {
    /// The tables that can have a copy. Those with no date come first: they describe the key, and
    /// answers are grouped by them.
    pub fn copyable(&self, table_rows: &[usize]) -> impl Iterator<Item = usize> {
        let is_timeline = self.order.is_some() && self.tables.len() > 1;
        self.tables
            .iter()
            .map(|member| member.table)
            .filter(move |&table| is_timeline && table_rows[table] > 0)
    }
}

impl Schema {
    fn declared_projection(&self, table: usize) -> Option<&DeclaredProjection> {
        self.declared_projections.iter().rfind(|declared| declared.table == table)
    }

    /// The tables whose rows a table's copy has.
    fn copied_tables(&self, table: usize) -> Vec<usize> {
        self.declared_projection(table)
            .map_or(vec![table], |declared| declared.columns.keys().copied().collect())
    }

    /// The planes from hospitals that a table's copy has: the tag, the date, and the declared or the narrower columns.
    fn copied_planes(&self, table: usize, declared: Option<&[usize]>) -> Vec<usize> {
        let (described, member) = (&self.tables[table], self.table_layout(table));
        let mut columns: Vec<usize> =
            (0..member.columns.len()).filter(|&column| Some(column) != described.key_column).collect();
        columns.sort_by_key(|&column| {
            (Some(column) != described.order_column, member.columns[column].value.len())
        });
        let mut planes = vec![member.tag];
        for column in columns {
            let field = &member.columns[column];
            let fits = planes.len() + field.planes().count() <= MAX_COLUMN_PLANES;
            if declared.map_or(fits, |declared| declared.contains(&column))
                || Some(column) == described.order_column
            {
                planes.extend(field.planes());
            }
        }
        planes
    }

    /// The planes of the derived structures that are functions of one of a table's columns, if that is `copied`.
    fn functions_of_rows(&self, table: usize, copied: &[usize]) -> Vec<usize> {
        let is_of_column = |inputs: Vec<usize>| {
            let has_all =
                |field: &Field| inputs.iter().all(|input| field.planes().any(|plane| plane == *input));
            inputs.iter().all(|input| copied.contains(input))
                && self.table_layout(table).columns.iter().any(has_all)
        };
        let structures = self.table_groups[self.tables[table].table_group].layout.derived.iter();
        let own = structures.filter(|structure| structure.kind.row_inputs().is_some_and(is_of_column));
        own.flat_map(|structure| structure.planes.clone()).collect()
    }

    /// The help that a table's copy has, with its planes. The rest is quickly worked out on so few rows.
    fn copied_derived_columns(&self, table: usize, planes: &[usize]) -> Vec<(DerivedColumn, usize)> {
        let member = self.table_layout(table);
        let is_copied = |&(derived_columns, _): &(DerivedColumn, usize)| match derived_columns {
            DerivedColumn::LastOfKey | DerivedColumn::LastOfOrder => true,
            DerivedColumn::FirstOfYear => self.tables[table].order_column.is_some(),
            DerivedColumn::Record { table: of, column, .. } => {
                of == table && member.columns[column].planes().all(|plane| planes.contains(&plane))
            }
            DerivedColumn::FirstOfSpan { .. } | DerivedColumn::HasRow { .. } => false,
        };
        self.table_groups[self.tables[table].table_group].layout.derived_planes().filter(is_copied).collect()
    }
}
