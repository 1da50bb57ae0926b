//! GROUP BY on any keys: sort, and fold each run of equal keys.

use trefoil_circuits::scan::Direction;
use trefoil_circuits::word::bits_for;
use trefoil_gates::{Circuit, Wire};
use trefoil_operators::segments::{self, Segments};
use trefoil_operators::{Partial, Table, aggregate_small};
use trefoil_sql::{Aggregate, ColumnId, Comparison, JoinKind, Scalar, Type};

use super::condition::Term;
use super::{General, Side, is_holistic, unsigned};

impl General<'_> {
    pub(super) fn aggregate(
        &mut self,
        mut input: Side<'_>,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Table {
        if let Some(table) = self.count_groups(&input.table, keys, aggregates) {
            return table;
        }
        let aggregates = self.with_arguments(&mut input.table, aggregates);
        if aggregates.iter().any(|(_, aggregate)| is_holistic(aggregate)) {
            return self.aggregate_holistic(input, keys, aggregates);
        }
        let domain = |key: &ColumnId| input.table.columns[key].domain_size().unwrap_or(usize::MAX);
        let most_groups = keys.iter().map(domain).fold(1, usize::saturating_mul).min(input.rows);
        let order = self.orders.arrange(&input.table, keys);
        let sorted = self.order(&input, &order);
        let runs = sorted.runs(self.c, keys.len());

        let mut table = sorted.table.clone();
        table.columns.retain(|id, _| keys.contains(id));
        table.valid = runs.first_with(self.c, Direction::Forward, table.valid);
        for (id, aggregate) in &aggregates {
            let partial = self.partial(&sorted.table, aggregate);
            table
                .columns
                .insert(*id, so_far(self.c, runs, Direction::Backward, input.rows, &partial).finish(self.c));
        }
        let table = self.tighten(table, most_groups);
        self.orders.note(&table, &order);
        table
    }

    /// The groups, if the keys have so few values that no sort is needed.
    pub(super) fn count_groups(
        &mut self,
        table: &Table,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Option<Table> {
        let is_allowed = self.options.counts_small_groups || keys.is_empty();
        is_allowed.then(|| aggregate_small(self.c, self.faults, table, keys, aggregates, &[Wire::ONE]))?
    }

    /// The same aggregates, each of a new column of `table` and with no filter. So only that column
    /// has to move, and not all that it is computed from.
    pub(super) fn with_arguments(
        &mut self,
        table: &mut Table,
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Vec<(ColumnId, Aggregate)> {
        let mut made: Vec<(&Aggregate, ColumnId)> = Vec::new();
        let mut plain = aggregates.to_vec();
        for ((_, aggregate), (_, new)) in aggregates.iter().zip(&mut plain) {
            let same = |(known, _): &&(&Aggregate, ColumnId)| known.scalars() == aggregate.scalars();
            let column = made.iter().find(same).map(|(_, id)| *id).unwrap_or_else(|| {
                let taken = table.predicate(self.c, self.faults, &aggregate.filter);
                let rows = Table { valid: self.c.and(table.valid, taken), ..table.clone() };
                let value = rows.evaluate(self.c, self.faults, &aggregate.argument).or_null(self.c, !taken);
                let column = self.ids.fresh(value.ty());
                table.columns.insert(column, value);
                column
            });
            made.push((aggregate, column));
            (new.argument, new.filter) = (column.into(), Scalar::TRUE);
        }
        plain
    }

    /// The state of an aggregate that is not holistic, over each valid row alone.
    pub(super) fn partial(&mut self, table: &Table, aggregate: &Aggregate) -> Partial {
        let rows = table.filter(self.c, self.faults, &aggregate.filter);
        let argument = rows.evaluate(self.c, self.faults, &aggregate.argument);
        Partial::of_rows(self.c, aggregate.function, &argument, rows.valid).expect("it is not a percentile")
    }

    /// A group join that needs all matches at once: numbers the left rows, and groups the pairs by that.
    pub(super) fn group_by_row(
        &mut self,
        mut left: Side<'_>,
        right: Side<'_>,
        on: &Scalar,
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Table {
        let (number, same_number) = (self.ids.fresh(Type::Integer), self.ids.fresh(Type::Integer));
        let shape = left.table.shape;
        let bits: Vec<Wire> = (0..bits_for(shape.rows() as u128 - 1))
            .map(|bit| self.c.row_index_bit(shape, bit as u32))
            .collect();
        left.table.columns.insert(number, unsigned(&bits));
        self.orders.note(&left.table, &[super::keys::ascending(number)]);

        let pairs = self.join(&JoinKind::Inner, left.clone(), right, on);
        let mut groups = self.aggregate(Side::of(pairs), &[number], aggregates);
        let key = groups.columns.remove(&number).expect("a key is in the result");
        groups.columns.insert(same_number, key);
        let groups = Side { rows: left.rows.min(groups.shape.rows()), ..Side::of(groups) };
        let key = Term { source: same_number.into(), how: Comparison::Eq, probe: number.into() };
        self.look_up_groups(groups, left, &[key], aggregates)
    }
}

/// `partial`, folded over the rows of the run that a scan has met. A run has at most `most_rows` rows
/// that take part.
pub fn so_far(
    c: &mut Circuit,
    runs: Segments,
    direction: Direction,
    most_rows: usize,
    partial: &Partial,
) -> Partial {
    let reach = |c: &mut Circuit, op, bits: &[Wire]| Some(runs.so_far(c, direction, op, bits).through);
    segments::aggregate(c, partial, Wire::ONE, most_rows, &reach).expect("a scan can do every fold")
}
