//! Window functions over any partition: sort by it and by the order, and scan.

use trefoil_circuits::scan::Direction;
use trefoil_operators::segments::Partitions;
use trefoil_operators::{GroupLookup, Grouping, Ordered, Table, Value, tiles};
use trefoil_sql::{ColumnId, Frame, SortKey, Type, WindowFunction};

use super::few::gates_to_sort;
use super::frames::Placed;
use super::{General, Side};

impl General<'_> {
    pub(super) fn window(
        &mut self,
        input: Side<'_>,
        partition: &[ColumnId],
        order: &[SortKey],
        functions: &[(ColumnId, WindowFunction)],
    ) -> Table {
        if let Some(&(id, WindowFunction::Tile { tiles, ref borders })) =
            functions.iter().find(|(_, function)| matches!(function, WindowFunction::Tile { .. }))
        {
            let table = self.with_tiles(&input, order, id, tiles, borders);
            let others = Vec::from_iter(functions.iter().filter(|(other, _)| *other != id).cloned());
            return self.window(Side { table, ..input }, partition, order, &others);
        }
        if let Some(table) = self.window_by_counting(&input, partition, functions) {
            return table;
        }
        let numbers = functions.iter().filter(|(_, function)| *function == WindowFunction::RowNumber);
        for (id, _) in numbers {
            let partitions =
                self.most_groups_by_key(&input, partition).unwrap_or(input.max_groups(partition));
            self.bounds.partitions.insert(*id, partitions);
        }
        let keys = [&self.orders.arrange(&input.table, partition), order].concat();
        let [row_number, dense_rank] = [(); 2].map(|()| self.ids.fresh(Type::Integer));
        let mut pending =
            vec![(row_number, WindowFunction::RowNumber), (dense_rank, WindowFunction::DenseRank)];
        let mut totals = Vec::new();
        for function in functions {
            match partition.is_empty().then(|| self.grand_total(&input.table, function)).flatten() {
                Some(total) => totals.push((function.0, total)),
                None => pending.push(function.clone()),
            }
        }

        let sorted = self.order(&input, &keys);
        let mut table = self.scan_partitions(sorted, partition.len(), false, &mut pending);
        if !pending.is_empty() {
            // Rows that are far apart are in a scan's reach once there are no gaps between them.
            let dense = table.compact(self.c, self.shape_for(input.rows));
            let sorted = self.order_from(keys.len(), &Side::of(dense), &keys);
            table = self.scan_partitions(sorted, partition.len(), true, &mut pending);
        }
        let mut rows = Placed { table, partition, order, row_number, dense_rank };
        for (id, function) in pending {
            rows.table = self.frame_by_join(&rows, id, &function);
        }
        for (id, total) in totals {
            rows.table.columns.insert(id, total.in_every_row(self.c, rows.table.shape));
        }
        rows.table
    }

    /// The rows, each with which of so many tiles it is in as the column `id`.
    fn with_tiles(
        &mut self,
        input: &Side<'_>,
        order: &[SortKey],
        id: ColumnId,
        count: u32,
        borders: &[u32],
    ) -> Table {
        let values = Vec::from_iter(order.iter().map(|key| input.table.columns[&key.column].clone()));
        // Rows that tie go by their places, which tell what the last keys would if the rows are in the order of those.
        let is_in_order =
            |&from: &usize| self.orders.depth(&order[from..], &values[from..]) == order.len() - from;
        let order = &order[..(0..order.len()).find(is_in_order).unwrap_or(order.len())];
        let mut table = self.tighten(input.table.clone(), input.rows);
        let key = Vec::from_iter(self.sort_keys(&mut table.clone(), order).into_iter().rev().flatten());
        table.columns.insert(id, tiles(self.c, table.shape, table.valid, &key, count, borders));
        table
    }

    /// An aggregate over all the rows, in one row. What is worked out from that alone is not done again in each.
    fn grand_total(&mut self, table: &Table, (id, function): &(ColumnId, WindowFunction)) -> Option<Value> {
        let WindowFunction::Aggregate(call, Frame::WHOLE) = function else { return None };
        self.count_groups((table, usize::MAX), &[], &[(*id, call.clone())], None)?.columns.remove(id)
    }

    /// Aggregates over whole partitions that are few are a GROUP BY, which each row looks up.
    fn window_by_counting(
        &mut self,
        input: &Side<'_>,
        partition: &[ColumnId],
        functions: &[(ColumnId, WindowFunction)],
    ) -> Option<Table> {
        let over_whole = |(id, function): &(ColumnId, WindowFunction)| match function {
            WindowFunction::Aggregate(aggregate, Frame::WHOLE) => Some((*id, aggregate.clone())),
            _ => None,
        };
        let aggregates: Vec<_> = functions.iter().map(over_whole).collect::<Option<_>>()?;
        let mut table = input.table.clone();
        let mut groups = self.count_groups((&table, usize::MAX), partition, &aggregates, None)?;
        groups.columns.retain(|id, _| !partition.contains(id));
        let planes = groups.payload().len();
        let gates = GroupLookup::gates_per_row(self.c, table.shape, groups.shape.rows(), planes);
        // After a sort, each row would round the fractions for itself.
        let has_fractions = groups.columns.keys().any(|id| id.ty() == Type::Double);
        (has_fractions || gates <= gates_to_sort(self.c.costs, input, 1)).then_some(())?;
        let grouping =
            Grouping::new(self.c, &Vec::from_iter(partition.iter().map(|key| table.columns[key].clone())))?;
        let lookup = GroupLookup::new(self.c, &grouping, table.shape, table.valid, planes);
        table.columns.extend(groups.columns.iter().map(|(&id, total)| (id, lookup.value(self.c, total))));
        Some(table)
    }

    /// The sorted rows, with those of the `pending` functions that scans can do.
    fn scan_partitions(
        &mut self,
        sorted: Ordered,
        depth: usize,
        is_dense: bool,
        pending: &mut Vec<(ColumnId, WindowFunction)>,
    ) -> Table {
        let (whole, peers) = (sorted.runs(self.c, depth), sorted.runs(self.c, sorted.keys.len()));
        let mut table = sorted.table;
        let (valid, max_rows) = (table.valid, table.shape.rows());
        let partitions =
            Partitions { whole, peers, direction: Direction::Forward, valid, is_dense, max_rows };
        pending.retain(|(id, function)| {
            let values = self.arguments(&table, function);
            let value = partitions.function(self.c, function, &values, None);
            value.map(|value| table.columns.insert(*id, value)).is_none()
        });
        table
    }

    /// The values of [`WindowFunction::scalars`]. A row that a FILTER leaves out raises no fault.
    fn arguments(&mut self, table: &Table, function: &WindowFunction) -> Vec<Value> {
        let WindowFunction::Aggregate(aggregate, _) = function else {
            return function
                .scalars()
                .into_iter()
                .map(|it| table.evaluate(self.c, self.faults, it))
                .collect();
        };
        let taken = table.filter(self.c, self.faults, &aggregate.filter);
        let argument = taken.evaluate(self.c, self.faults, &aggregate.argument);
        vec![argument, table.evaluate(self.c, self.faults, &aggregate.filter)]
    }
}
