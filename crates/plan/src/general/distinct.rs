//! DISTINCT aggregates of a column that the rows are in order of, such as a count of patients, or that has a stored order.
//!
//! `f(DISTINCT x)` = `f(x) FILTER (WHERE the row is the first of its group in its run of x)`, which takes no sort.
//! Those of one column that differ in their filters share one sort in the same way.

use std::collections::BTreeMap;

use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_gates::Wire;
use trefoil_operators::segments::{Gathered, Op};
use trefoil_operators::{Grouping, Ordered, Table, Value};
use trefoil_sql::{Aggregate, ColumnId, SortKey, Type};

use super::keys::ascending;
use super::{General, Side, unsigned};

/// Telling so many groups apart in each run costs as much as a sort of all the table's rows.
const MAX_GROUPS: usize = 2000;

impl General<'_> {
    /// The same aggregates, with a new column of `input` as a filter in place of each DISTINCT that can do without.
    pub(super) fn without_ordered_distincts(
        &mut self,
        input: &mut Side<'_>,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Vec<(ColumnId, Aggregate)> {
        let mut aggregates = aggregates.to_vec();
        for (_, aggregate) in aggregates.iter_mut().filter(|(_, aggregate)| aggregate.distinct) {
            if let Some(is_first) = self.first_of_each_value(input, keys, aggregate) {
                let column = self.ids.fresh(Type::Boolean);
                input.table.columns.insert(column, is_first);
                (aggregate.distinct, aggregate.filter) = (false, column.into());
            }
        }
        aggregates
    }

    /// The same aggregates, with no DISTINCT on a column that has it under several filters. `None` if there is no such
    /// column. Otherwise `input` has been sorted once for each.
    pub(super) fn without_shared_distincts(
        &mut self,
        input: &mut Side<'_>,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Option<Vec<(ColumnId, Aggregate)>> {
        let column_of = |aggregate: &Aggregate| aggregate.argument.as_column().filter(|_| aggregate.distinct);
        let is_shared = |(_, one): &(ColumnId, Aggregate)| {
            let mut others = aggregates.iter().filter(|(_, other)| other.filter != one.filter);
            column_of(one).is_some() && others.any(|(_, other)| column_of(other) == column_of(one))
        };
        let (mut shared, rest): (Vec<_>, Vec<_>) = aggregates.iter().cloned().partition(is_shared);
        if shared.is_empty() {
            return None;
        }
        let rest = self.with_arguments(&mut input.table, &rest);
        let mut flags = BTreeMap::<ColumnId, Vec<ColumnId>>::new();
        for (_, aggregate) in &mut shared {
            let (is_taken, flag) = (
                input.table.predicate(self.c, self.faults, &aggregate.filter),
                self.ids.fresh(Type::Boolean),
            );
            input.table.columns.insert(flag, Value::boolean(is_taken));
            flags.entry(column_of(aggregate).expect("it is shared")).or_default().push(flag);
            (aggregate.distinct, aggregate.filter) = (false, flag.into());
        }
        for (argument, flags) in flags {
            let order = [self.orders.arrange(&input.table, keys), vec![ascending(argument)]].concat();
            let sorted = self.order(input, &order);
            let peers = sorted.runs(self.c, order.len());
            input.table = sorted.table;
            for flag in flags {
                let is_taken = input.table.filter(self.c, self.faults, &flag.into()).valid;
                let is_repeated = peers.so_far(self.c, Direction::Forward, Op::Max, &[is_taken]).before[0];
                input.table.columns.insert(flag, Value::boolean(self.c.and(is_taken, !is_repeated)));
            }
        }
        Some([shared, rest].concat())
    }

    /// The distinct values of `keys`, if the rows are in the order of the first of those, and the others can be listed.
    pub(super) fn distinct_in_place(&mut self, input: &Side<'_>, keys: &[SortKey]) -> Option<Table> {
        let mut table = input.table.clone();
        let values = Vec::from_iter(keys.iter().map(|key| table.columns[&key.column].clone()));
        let (ordered, others) = values.split_at(self.orders.depth(keys, &values));
        let is_dense = !self.is_worth_compacting(table.shape, self.shape_for(input.rows));
        (is_dense && !ordered.is_empty() && !others.is_empty()).then_some(())?;
        let kinds = Grouping::new(self.c, others)?;
        let ordered = Vec::from_iter(ordered.iter().map(|value| value.equality_key(self.c)));
        let runs = Ordered::sort_within(self.c, &table, &ordered, ordered.len()).runs(self.c, ordered.len());
        table.valid =
            runs.first_of_kind(self.c, Direction::Backward, table.valid, kinds.code(), kinds.size())?;
        Some(table)
    }

    /// True in one of the rows that bring each value to each group.
    fn first_of_each_value(
        &mut self,
        input: &Side<'_>,
        keys: &[ColumnId],
        aggregate: &Aggregate,
    ) -> Option<Value> {
        let (table, argument) = (&input.table, aggregate.argument.as_column()?);
        let keys: Vec<Value> = keys.iter().map(|key| table.columns[key].clone()).collect();
        // A table that is mostly padding is better compacted and sorted.
        Grouping::size_of(&keys)
            .filter(|&groups| groups.min(MAX_GROUPS / 2) * table.shape.rows() <= MAX_GROUPS * input.rows)?;
        let (value, groups) = (&table.columns[&argument], Grouping::new(self.c, &keys)?);
        let is_taken = table.predicate(self.c, self.faults, &aggregate.filter);
        let valid = word::all(self.c, &[table.valid, is_taken, !value.null]);
        if let Some(firsts) = self.first_witnesses(value, valid, &groups) {
            return Some(Value::boolean(firsts));
        }
        if let Some(runs) = self.known_runs(table, argument) {
            return runs
                .first_of_kind(self.c, Direction::Backward, valid, groups.code(), groups.size())
                .map(Value::boolean);
        }
        let codes = Table { valid, columns: [(argument, unsigned(groups.code()))].into(), ..*table };
        let bits = value.with_null(Wire::ZERO).stored_key(self.c);
        let gathered = Gathered::new(self.c, &codes, &bits, None)?;
        let (valid, code) =
            (gathered.table.valid, gathered.table.columns[&argument].number(self.c).binary(self.c));
        let firsts = gathered.runs.first_of_kind(self.c, Direction::Backward, valid, &code, groups.size())?;
        Some(Value::boolean(gathered.back(self.c, &[firsts])[0]))
    }
}
