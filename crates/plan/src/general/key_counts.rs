//! Counts of the timeline's keys by groups that are too many to list, such as the patients of each provider.
//!
//! A stable sort by the group leaves each group's rows in the order of their keys. So one sort serves the counts and all
//! other aggregates, and the key is not compared.

use trefoil_circuits::scan::Direction;
use trefoil_operators::segments::Segments;
use trefoil_operators::{KeyCounts, Table, Value};
use trefoil_sql::{Aggregate, ColumnId, Scalar, SortKey, Type};

use super::keys::ascending;
use super::{General, Side, unsigned};

impl General<'_> {
    /// GROUP BY, on a table in the timeline's order with at most `max_rows` valid rows. No aggregate is holistic.
    pub fn aggregate_with_key_counts(
        &mut self,
        mut table: Table,
        max_rows: usize,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
        key_counts: KeyCounts<'_>,
    ) -> Table {
        if let Some(groups) = self.count_groups(&table, keys, aggregates, Some(key_counts)) {
            return groups;
        }
        let KeyCounts { starts, counts } = key_counts;
        let numbers = Segments::new(table.shape, starts).numbers(self.c);
        let (number, mut aggregates) =
            (self.ids.fresh(Type::Integer), self.with_arguments(&mut table, aggregates));
        table.columns.insert(number, unsigned(&numbers));
        let input = Side { rows: max_rows.clamp(1, table.shape.rows()), ..Side::of(table) };
        let order: Vec<SortKey> = keys.iter().copied().map(ascending).collect();
        let sorted = self.sort_stably(&input, &order);
        let numbers = sorted.table.columns[&number].equality_key(self.c);
        let mut sorted = sorted.with_keys(self.c, &[numbers]);

        let of_one_key = sorted.runs(self.c, keys.len() + 1);
        for count in counts {
            let rows = sorted.table.filter(self.c, self.faults, &count.flag.into()).valid;
            let is_first = self.ids.fresh(Type::Boolean);
            sorted
                .table
                .columns
                .insert(is_first, Value::boolean(of_one_key.first_with(self.c, Direction::Forward, rows)));
            aggregates
                .push((count.id, Aggregate { filter: Scalar::from(is_first), ..Aggregate::count_rows() }));
        }
        self.fold_runs(sorted, &order, &aggregates, input.rows, input.max_groups(keys))
    }
}
