//! Counts of the timeline's keys by groups that are too many to list, such as the patients of each provider.
//!
//! A stable sort by the group leaves each group's rows in the order of their keys. So one sort serves the counts and all
//! other aggregates, and the key is not compared.

use trefoil_circuits::scan::Direction;
use trefoil_operators::segments::Segments;
use trefoil_operators::{KeyCount, KeyCounts, Table, Value};
use trefoil_sql::{Aggregate, ColumnId, Scalar, SortKey, Type};

use super::keys::ascending;
use super::{General, Side, is_holistic, unsigned};

impl General<'_> {
    /// GROUP BY, on a table in the timeline's order with at most `max_rows` valid rows.
    /// `None` if some aggregate is holistic, and the groups take a sort.
    pub fn aggregate_with_key_counts(
        &mut self,
        mut table: Table,
        max_rows: usize,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
        key_counts: KeyCounts<'_>,
    ) -> Option<Table> {
        if let Some(groups) = self.count_groups((&table, max_rows), keys, aggregates, Some(key_counts)) {
            return Some(groups);
        }
        if aggregates.iter().any(|(_, call)| is_holistic(call)) {
            return None;
        }
        let KeyCounts { starts, counts } = key_counts;
        let numbers = Segments::new(table.shape, starts).numbers(self.c);
        let (number, mut aggregates) =
            (self.ids.fresh(Type::Integer), self.with_arguments(&mut table, aggregates));
        table.columns.insert(number, unsigned(&numbers));
        let input = Side { rows: max_rows.clamp(1, table.shape.rows()), ..Side::of(table) };
        if let Some(groups) = self.aggregate_in_order(&input, keys, &aggregates, Some(key_counts)) {
            return Some(groups);
        }
        let order: Vec<SortKey> = keys.iter().copied().map(ascending).collect();
        let sorted = self.sort_stably(&input, &order);
        let numbers = sorted.table.columns[&number].equality_key(self.c);
        let mut sorted = sorted.with_keys(self.c, &[numbers]);

        let of_one_key = sorted.runs(self.c, keys.len() + 1);
        aggregates.extend(self.counts_of_firsts(&mut sorted.table, of_one_key, counts));
        Some(self.fold_runs(sorted, &order, &aggregates, input.rows, input.max_groups(keys)))
    }

    /// The `counts` as plain ones, of new columns of `table` that mark one row in each of the `runs` of a key and a group.
    pub(super) fn counts_of_firsts(
        &mut self,
        table: &mut Table,
        runs: Segments,
        counts: &[KeyCount],
    ) -> Vec<(ColumnId, Aggregate)> {
        let count = |count: &KeyCount| {
            let (rows, is_first) =
                (table.filter(self.c, self.faults, &count.flag.into()).valid, self.ids.fresh(Type::Boolean));
            table.columns.insert(is_first, Value::boolean(runs.first_with(self.c, Direction::Forward, rows)));
            (count.id, Aggregate { filter: Scalar::from(is_first), ..Aggregate::count_rows() })
        };
        counts.iter().map(count).collect()
    }
}
