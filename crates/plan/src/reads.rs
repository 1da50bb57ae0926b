//! Which rows and columns a query can read, as far as its text shows.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_operators::{Possible, restrictions};
use trefoil_schema::{Cells, Datum, Domain, Schema, Set, Table, Years};
use trefoil_sql::{ColumnId, Constant, Rel, Scalar};

/// What a query reads of one table group. Its answer, and every count of the policy, is the same without the other rows.
#[derive(Default)]
pub struct Reads {
    pub set: Set,
    /// The planes of the columns.
    pub planes: BTreeSet<usize>,
}

/// What the `trees` read, by table group.
pub fn reads<'r>(trees: impl IntoIterator<Item = &'r Rel>, schema: &Schema) -> BTreeMap<usize, Reads> {
    let (mut all, mut seen) = (BTreeMap::<usize, Reads>::new(), BTreeSet::new());
    let mut pending = Vec::from_iter(trees);
    while let Some(rel) = pending.pop() {
        if let Some((table, columns, cells)) = scan(rel, schema) {
            let (own, layout) =
                (all.entry(schema.tables[table].table_group).or_default(), schema.table_layout(table));
            own.planes.extend(columns.iter().flat_map(|&(_, column)| layout.columns[column].planes()));
            own.set.0.entry(table).and_modify(|known| *known = known.or(&cells)).or_insert(cells);
        } else if let Rel::Shared { source, .. } = rel {
            pending.extend(seen.insert(source.number).then_some(&source.rel));
        } else {
            pending.extend(rel.inputs());
        }
    }
    all
}

/// The columns of a scan, each with its number in the table.
type Columns = [(ColumnId, usize)];

/// If `rel` is a scan, with or without a filter: its table, its columns, and the cells in which the filter can hold or fail.
pub fn scan<'r>(rel: &'r Rel, schema: &Schema) -> Option<(usize, &'r Columns, Cells)> {
    let (input, condition) = match rel {
        Rel::Filter { input, predicate } => (&**input, predicate),
        _ => (rel, &Scalar::TRUE),
    };
    let Rel::Scan { table: number, columns } = input else { return None };
    Some((*number, columns, cells_where(condition.conjuncts(), &schema.tables[*number], columns)))
}

/// The cells of a table in which all `terms` can be true, or one can fail. Other columns than its own may hold anything.
pub fn cells_where(terms: &[Scalar], table: &Table, columns: &Columns) -> Cells {
    // A term that can fail meets only the rows of which the others are true.
    let terms = terms.iter().filter(|term| table.is_partitioned() && !term.can_fail());
    terms.fold(Cells::all(table), |cells, term| cells.and(&cells_of(term, table, columns)))
}

/// The cells in which `condition` can be true.
fn cells_of(condition: &Scalar, table: &Table, columns: &Columns) -> Cells {
    let of_term = |term| cells_of(term, table, columns);
    match condition {
        Scalar::And(terms) => terms.iter().map(of_term).fold(Cells::all(table), |all, own| all.and(&own)),
        Scalar::Or(terms) => {
            terms.iter().map(of_term).fold(Cells::of_years(table, Years::NONE), |any, own| any.or(&own))
        }
        _ => restrictions(condition).into_iter().fold(Cells::all(table), |cells, (id, possible)| {
            let Some(&(_, column)) = columns.iter().find(|column| column.0 == id) else { return cells };
            cells.and(&cells_with(table, column, &possible))
        }),
    }
}

/// The cells in which a column can have one of the `possible` values.
fn cells_with(table: &Table, number: usize, possible: &Possible) -> Cells {
    let column = &table.columns[number];
    match column.domain {
        _ if table.partitioning.listed == Some(number) => {
            let constant = |value: Datum| match value {
                Datum::Text(text) => Constant::Text(text),
                _ => column.ty.ordinal(&value).map_or(Constant::Null, Constant::Number),
            };
            let years = |value| if possible.contains(&constant(value)) { Years::ALL } else { Years::NONE };
            Cells(table.partition_values().into_iter().map(years).collect())
        }
        Domain::Range { min, max } if table.partitioning.date == Some(number) => {
            let days = possible.ends_among(min, max);
            Cells::of_years(table, days.map_or(Years::NONE, |(first, last)| Years::of_days(first, last)))
        }
        _ => Cells::all(table),
    }
}
