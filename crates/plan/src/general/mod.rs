//! The way to answer any query: by sorting. It is what the timeline's scans fall back to.
//!
//! Every table has a public size, worked out from the stored sizes, the domains and the query alone.
//! Nothing is taken to be unique unless the query makes it so. Only where a join has to list pairs
//! of rows is there a bound that the data can pass, and passing it is an error.

mod bounds;
mod condition;
mod distinct;
mod few;
mod frames;
mod group;
mod holistic;
mod in_order;
mod join;
mod key_counts;
mod keys;
mod large_groups;
mod listed;
mod max_rows;
mod pairs;
mod per_key;
mod summary;
mod together;
mod window;
mod witnesses;

use trefoil_gates::{Circuit, Wire};
use trefoil_operators::{Faults, Grouping, Number, Page, Table, Value, claim_at_most, first_rows};
use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, ColumnIds, ColumnSet, Frame, Rel, Type, WindowFunction,
};

use crate::explain::Steps;
use crate::key_numbers::{is_numbered, is_token};
pub use bounds::SortOptions;
use condition::Term;
pub(crate) use keys::Orders;
pub(crate) use large_groups::{LeastCounts, filtered_out, off_the_page};
pub(crate) use max_rows::{Bounds, adds_one_row};
pub(crate) use per_key::{Input, OneRow, Placed};

/// Builds the circuits of operators that sort.
pub(crate) struct General<'a> {
    pub c: &'a mut Circuit,
    pub faults: &'a mut Faults,
    /// See [`Effects::lists_pairs`](crate::lower::Effects::lists_pairs).
    pub lists_pairs: &'a mut bool,
    pub ids: &'a mut ColumnIds,
    pub orders: &'a mut Orders,
    pub steps: &'a mut Steps,
    pub bounds: &'a mut Bounds,
    /// What is asked of the groups that it makes.
    pub least_counts: LeastCounts,
    /// Whether keys are read as their [numbers](crate::key_numbers).
    pub numbers_keys: bool,
    pub schema: &'a Schema,
    pub sizes: &'a Sizes,
    /// The snapshot's sizes, where `sizes` may be those of a set.
    pub whole: &'a Sizes,
    pub options: &'a SortOptions,
}

/// An operator's input, and what is publicly known of it.
#[derive(Clone)]
struct Side<'a> {
    table: Table,
    /// A bound on the valid rows, at least 1.
    rows: usize,
    /// The rows of the stored tables that it comes from.
    stored_rows: usize,
    /// What the table is the result of, if it is part of the query.
    rel: Option<&'a Rel>,
}

impl Side<'_> {
    fn of(table: Table) -> Side<'static> {
        Side { rows: table.shape.rows(), stored_rows: table.shape.rows(), table, rel: None }
    }

    /// The same rows, which may have moved to fewer.
    fn moved_to(&self, table: Table) -> Self {
        Side { rows: self.rows.min(table.shape.rows()), table, ..*self }
    }

    /// Its table, without the derived columns that is not worth moving.
    fn without_derived_columns(&self) -> Table {
        let mut table = self.table.clone();
        table.columns.values_mut().for_each(|value| *value = value.without_derived_columns());
        table
    }

    fn columns(&self) -> ColumnSet {
        self.table.columns.keys().copied().collect()
    }

    /// A bound on the combinations of `keys` that its rows have.
    fn max_groups(&self, keys: &[ColumnId]) -> usize {
        let domain = |key: &ColumnId| self.table.columns[key].domain_size().unwrap_or(usize::MAX);
        keys.iter().map(domain).fold(1, usize::saturating_mul).min(self.rows)
    }

    /// Whether no two rows agree on this side's half of the `keys`.
    fn is_unique_on(&self, keys: &[Term]) -> bool {
        let columns = keys.iter().filter_map(|key| key.source.as_column()).collect();
        self.rows == 1 || self.rel.is_some_and(|rel| rel.is_unique_on(&columns))
    }
}

impl General<'_> {
    /// The rows of `node`, given those of its inputs.
    pub fn lower(&mut self, node: &Rel, inputs: Vec<Table>) -> Table {
        let side = |(rel, table)| self.side(rel, table);
        let mut sides = node.inputs().into_iter().zip(inputs).map(side).collect::<Vec<_>>().into_iter();
        let input_rows = Vec::from_iter(sides.as_slice().iter().map(|side| side.rows));
        let mut input = || sides.next().expect("each input has been lowered");
        let mut table = match node {
            Rel::Scan { table, columns } => self.scan(*table, columns),
            Rel::Shared { .. } => unreachable!("it is lowered once for all its uses"),
            Rel::Values { columns, rows } => Table::literal(self.c, columns, rows),
            Rel::Filter { predicate, .. } => input().table.filter(self.c, self.faults, predicate),
            Rel::Project { columns, .. } => input().table.project(self.c, self.faults, columns),
            Rel::Join { kind, on, .. } => {
                let [left, right] = [input(), input()].map(|side| self.bounded_by_keys(side));
                self.join(kind, left, right, on)
            }
            Rel::Aggregate { keys, aggregates, .. } => {
                let input = input();
                let aggregate = |general: &mut Self, rows: &[Placed]| {
                    Some(general.aggregate(input.moved_to(rows[0].table.clone()), keys, aggregates))
                };
                let is_expensive = is_expensive(&input.table, keys, aggregates);
                let groups = self
                    .in_cheaper_rows(&[input.table.clone().into()], is_expensive, aggregate)
                    .expect("it can sort");
                self.most_groups_by_key(&input, keys)
                    .into_iter()
                    .for_each(|rows| self.bounds.note(&groups, rows));
                groups
            }
            Rel::Window { partition, order, functions, .. } => {
                let (input, sorts) = (input(), !functions.iter().all(|(_, function)| is_total(function)));
                let window = |general: &mut Self, rows: &[Placed]| {
                    Some(general.window(input.moved_to(rows[0].table.clone()), partition, order, functions))
                };
                self.in_cheaper_rows(&[input.table.clone().into()], sorts, window).expect("it can sort")
            }
            Rel::UnionAll { columns, .. } => self.union_all(sides.collect(), columns),
            Rel::Sort { offset: 0, limit: None, .. } => input().table,
            &Rel::Sort { ref keys, offset, limit, .. } => {
                let Side { table, rows, .. } = input();
                let table = self.tighten(table, rows);
                first_rows(self.c, &table, Page { keys, offset, limit })
            }
        };
        let columns = node.columns();
        table.columns.retain(|id, _| columns.contains(id));
        self.note_bound(node, &input_rows, &table);
        table
    }

    fn scan(&mut self, table: usize, columns: &[(ColumnId, usize)]) -> Table {
        let mut rows = Table::stored(self.c, self.schema, self.sizes, table, columns);
        for &(id, column) in columns {
            if self.numbers_keys
                && !is_token(self.schema, table, columns, id)
                && is_numbered(self.schema, table, (id, column))
            {
                rows.columns.insert(
                    id,
                    self.key_number(self.schema.tables[table].table_group, rows.columns[&id].clone()),
                );
            }
        }
        rows
    }

    fn union_all(&mut self, inputs: Vec<Side<'_>>, columns: &[(ColumnId, Vec<ColumnId>)]) -> Table {
        let renamed = |(at, Side { table, .. }): (usize, Side<'_>)| {
            let columns =
                columns.iter().map(|(id, sources)| (*id, table.columns[&sources[at]].clone())).collect();
            Table { columns, ..table }
        };
        let tables = self.all_on_keys(inputs.into_iter().enumerate().map(renamed).collect());
        self.append(&tables)
    }

    fn bounded_by_keys<'r>(&mut self, side: Side<'r>) -> Side<'r> {
        let rows = self.most_keys(&side.table).map_or(side.rows, |keys| keys.min(side.rows));
        claim_at_most(self.c, side.table.shape, side.table.valid, rows);
        Side { rows, ..side }
    }

    /// GROUP BY, on a table with at most `max_rows` valid rows that is no part of the query's tree.
    pub fn aggregate_table(
        &mut self,
        table: Table,
        max_rows: usize,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Table {
        let side = Side { rows: max_rows.clamp(1, table.shape.rows()), ..Side::of(table) };
        self.aggregate(side, keys, aggregates)
    }

    /// The rows of tables that have the same columns.
    pub fn append(&mut self, tables: &[Table]) -> Table {
        let shape = self.shape_for(tables.iter().map(|table| table.shape.rows()).sum());
        Table::append(self.c, tables, shape)
    }
}

/// Whether the aggregate cannot be put together from those of parts of the rows.
pub(crate) fn is_holistic(aggregate: &Aggregate) -> bool {
    use AggregateFunction::{PercentileCont, PercentileDisc};
    aggregate.distinct || matches!(aggregate.function, PercentileDisc { .. } | PercentileCont { .. })
}

/// Whether a GROUP BY takes a sort, or a search for percentiles.
pub(crate) fn is_expensive(table: &Table, keys: &[ColumnId], aggregates: &[(ColumnId, Aggregate)]) -> bool {
    let values = Vec::from_iter(keys.iter().map(|key| table.columns[key].clone()));
    Grouping::size_of(&values).is_none() || aggregates.iter().any(|(_, call)| is_holistic(call))
}

/// Whether a window function is an aggregate of its whole partition, which may need no sort.
pub(crate) fn is_total(function: &WindowFunction) -> bool {
    matches!(function, WindowFunction::Aggregate(_, Frame::WHOLE))
}

/// The integer that `bits` spell.
fn unsigned(bits: &[Wire]) -> Value {
    Value::exact(Type::Integer, Number::unsigned(bits))
}
