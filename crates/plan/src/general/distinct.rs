//! DISTINCT aggregates of a column that the rows are already in order of, such as a count of patients.
//!
//! `f(DISTINCT x)` = `f(x) FILTER (WHERE the row is the first of its group in its run of x)`, which takes no sort.

use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_operators::{Grouping, Value};
use trefoil_sql::{Aggregate, ColumnId, Type};

use super::{General, Side};

/// With more groups, telling them apart in each run costs more than a sort of all the table's rows.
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

    /// True in one of the rows that bring each value to each group.
    fn first_of_each_value(
        &mut self,
        input: &Side<'_>,
        keys: &[ColumnId],
        aggregate: &Aggregate,
    ) -> Option<Value> {
        let (table, argument) = (&input.table, aggregate.argument.as_column()?);
        let keys: Vec<Value> = keys.iter().map(|key| table.columns[key].clone()).collect();
        Grouping::size_of(&keys).filter(|&groups| groups * table.shape.rows() <= MAX_GROUPS * input.rows)?;
        let (runs, groups) = (self.known_runs(table, argument)?, Grouping::new(self.c, &keys)?);
        let is_taken = table.predicate(self.c, self.faults, &aggregate.filter);
        let rows = word::all(self.c, &[table.valid, is_taken, !table.columns[&argument].null]);
        Some(Value::boolean(runs.first_of_kind(
            self.c,
            Direction::Backward,
            rows,
            groups.code(),
            groups.size(),
        )))
    }
}
