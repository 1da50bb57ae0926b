//! GROUP BY on any keys: sort, and fold each run of equal keys.

use trefoil_circuits::scan::Direction;
use trefoil_circuits::word::{bits_for, resize};
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_operators::segments::{self, Segments};
use trefoil_operators::{
    Fold, Grouping, KeyCounts, Ordered, Part, Partial, Table, Value, aggregate_listed_groups,
};
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Comparison, JoinKind, Scalar, SortKey, Type};

use super::condition::Term;
use super::{General, Side, is_holistic, unsigned};

/// A block has so many rows for each possible group, and so shrinks by at least as much.
const ROWS_PER_GROUP: usize = 8;
/// With fewer blocks, sorting them is nearly as expensive as sorting the whole.
const LEAST_BLOCKS: usize = 64;
/// The network sorts longer blocks at a higher price than a shuffle sorts the whole.
const CHEAP_BLOCK_ROWS: usize = 1 << 10;
/// About the gates a row that an aggregate of sorted rows takes, with the move of its totals; and those for each plane.
const GATES_TO_FOLD: usize = 150;
const GATES_TO_FOLD_A_PLANE: usize = 15;

impl General<'_> {
    pub(super) fn aggregate(
        &mut self,
        mut input: Side<'_>,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Table {
        trefoil_operators::claim_at_most(self.c, input.table.shape, input.table.valid, input.rows);
        let aggregates = &self.without_ordered_distincts(&mut input, keys, aggregates);
        let order = self.orders.arrange(&input.table, keys);
        if !self.is_cheaper_by_its_sort(&input.table, &order, aggregates.len())
            && let Some(table) = self.count_groups((&input.table, input.rows), keys, aggregates, None)
        {
            return table;
        }
        if let Some(aggregates) = self.without_shared_distincts(&mut input, keys, aggregates) {
            return self.aggregate(input, keys, &aggregates);
        }
        let aggregates = self.with_arguments(&mut input.table, aggregates);
        if aggregates.iter().any(|(_, aggregate)| is_holistic(aggregate)) {
            return self.aggregate_holistic(input, keys, aggregates);
        }
        if aggregates.is_empty()
            && let Some(table) =
                self.distinct_in_place(&input, &order).or_else(|| self.distinct_in_order(&input, keys))
        {
            return table;
        }
        if let Some(groups) = self.aggregate_in_order(&input, keys, &aggregates, None) {
            return groups;
        }
        let max_groups = input.max_groups(keys);
        let values: Vec<Value> = order.iter().map(|key| input.table.columns[&key.column].clone()).collect();
        let block = max_groups.next_power_of_two() * ROWS_PER_GROUP;
        if !self.was_sorted_by(&input.table, &order)
            && block <= self.options.chunk_len.min(input.rows / LEAST_BLOCKS)
            && (block <= CHEAP_BLOCK_ROWS || !self.is_shuffled(input.table.shape))
            && self.orders.depth(&order, &values) < keys.len()
        {
            return self.aggregate_in_blocks(&input, &order, &aggregates, max_groups);
        }
        let sorted = self.order(&input, &order);
        self.fold_runs(sorted, &order, &aggregates, input.rows, max_groups)
    }

    /// Whether the table has been sorted by `keys` already, and so many `aggregates` cost less in that order than by counting.
    fn is_cheaper_by_its_sort(&mut self, table: &Table, keys: &[SortKey], aggregates: usize) -> bool {
        let groups =
            Grouping::size_of(&Vec::from_iter(keys.iter().map(|key| table.columns[&key.column].clone())));
        let planes = table.payload().len();
        let in_order = GATES_TO_FOLD_A_PLANE * planes + GATES_TO_FOLD * aggregates;
        self.was_sorted_by(table, keys)
            && groups
                .is_none_or(|groups| in_order < Grouping::gates_to_total(self.c, table.shape, groups, planes))
    }

    /// A row for each run of equal keys, of which there are at most `max_groups`. No aggregate is holistic.
    pub(super) fn fold_runs(
        &mut self,
        sorted: Ordered,
        order: &[SortKey],
        aggregates: &[(ColumnId, Aggregate)],
        max_rows: usize,
        max_groups: usize,
    ) -> Table {
        let runs = sorted.runs(self.c, order.len());
        let (rows, heads) = (&sorted.table, self.heads(&sorted.table, runs, aggregates));
        let key = |key: &SortKey| {
            (key.column, rows.columns[&key.column].map_wires(|wire| heads.first(self.c, wire)))
        };
        let mut table =
            Table { shape: heads.shape, valid: heads.valid, columns: order.iter().map(key).collect() };
        for (id, aggregate) in aggregates {
            table.columns.insert(*id, self.total(rows, &heads, max_rows, aggregate).finish(self.c));
        }
        let table = self.tighten(table, max_groups);
        self.orders.note(&table, order);
        table
    }

    /// For far more rows than `groups`: sorts and folds short blocks, and then groups what is left.
    fn aggregate_in_blocks(
        &mut self,
        input: &Side<'_>,
        order: &[SortKey],
        aggregates: &[(ColumnId, Aggregate)],
        groups: usize,
    ) -> Table {
        let (table, block) = (self.ready_to_move(input), groups.next_power_of_two() * ROWS_PER_GROUP);
        let len = self.shape_for(table.shape.rows()).len.max(block);
        let mut table = table.rechunk(self.c, Shape::new(table.shape.rows().div_ceil(len), len));
        let bits = self.sort_keys(&mut table, order);
        let (sorted, runs) = Ordered::sort_blocks(self.c, &table, &bits, block);

        let keys: Vec<ColumnId> = order.iter().map(|key| key.column).collect();
        let mut folded =
            Table { valid: runs.first_with(self.c, Direction::Forward, sorted.valid), ..sorted.clone() };
        folded.columns.retain(|id, _| keys.contains(id));
        let (mut partials, mut totals) = (Vec::new(), Vec::new());
        for (_, aggregate) in aggregates {
            let partial = self.partial(&sorted, aggregate);
            for part in so_far(self.c, runs, Direction::Backward, block, &partial).parts {
                let function =
                    if part.fold == Fold::Sum { AggregateFunction::Sum } else { AggregateFunction::Max };
                let [column, total] = [(); 2].map(|()| self.ids.fresh(Type::Integer));
                folded.columns.insert(column, unsigned(&part.bits));
                totals.push((total, Aggregate::new(function, column.into())));
            }
            partials.push(partial);
        }
        let rows = folded.shape.rows() / block * groups;
        let mut table = self.aggregate(Side { rows, ..Side::of(folded) }, &keys, &totals);

        let mut totals = totals.iter().map(|(id, _)| *id);
        for ((id, _), partial) in aggregates.iter().zip(partials) {
            let total = |(part, id): (&Part, ColumnId)| {
                let more = if part.fold == Fold::Sum { bits_for(input.rows as u128) } else { 0 };
                resize(&table.columns[&id].number(self.c).binary(self.c), part.bits.len() + more)
            };
            let totals = partial.parts.iter().zip(&mut totals).map(total).collect();
            table.columns.insert(*id, partial.with_totals(totals).finish(self.c));
        }
        table
    }

    /// The groups, if the keys have so few values that no sort is needed. The table comes with a bound on its valid rows.
    pub(super) fn count_groups(
        &mut self,
        table: (&Table, usize),
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
        key_counts: Option<KeyCounts<'_>>,
    ) -> Option<Table> {
        let is_allowed = self.options.counts_small_groups || keys.is_empty();
        is_allowed
            .then(|| aggregate_listed_groups(self.c, self.faults, table, keys, aggregates, key_counts))?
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

/// `partial`, folded over the rows of the run that a scan has met. A run has at most `max_rows` rows
/// that take part.
pub fn so_far(
    c: &mut Circuit,
    runs: Segments,
    direction: Direction,
    max_rows: usize,
    partial: &Partial,
) -> Partial {
    let reach = |c: &mut Circuit, op, bits: &[Wire]| Some(runs.so_far(c, direction, op, bits).through);
    segments::aggregate(c, partial, Wire::ONE, max_rows, &reach).expect("a scan can do every fold")
}
