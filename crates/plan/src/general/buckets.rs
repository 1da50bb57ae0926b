//! The disclosure policy's counts of patients, for which a lower bound will do (see [`Function::Bucket`]), after
//! the rows have left the timeline. None of these ways takes a sort.

use trefoil_circuits::histogram::has_enough_blocks;
use trefoil_operators::{Grouping, KeyCounts, Table, Value, aggregate_with_keys};
use trefoil_sql::{Aggregate, Arithmetic, ColumnId, Function, Scalar, Type};

use super::General;

/// The most pairs of a group and a bucket that are counted side by side.
const MAX_PAIRS: usize = 2048;
/// With fewer buckets, too many patients would share one.
const MIN_BUCKETS: usize = 64;
/// A table with fewer rows is sorted quickly, and then has all the buckets.
const MIN_ROWS: usize = 1 << 18;

fn patient_of(count: &Aggregate) -> Option<ColumnId> {
    if let Scalar::Call(Function::Bucket, of) = &count.argument { of[0].as_column() } else { None }
}

impl General<'_> {
    /// The groups, if they are few, and the rows are many and in the order of the one patient that is counted.
    pub(super) fn count_groups_in_blocks(
        &mut self,
        table: &Table,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Option<Table> {
        let patient = aggregates.iter().find_map(|(_, count)| patient_of(count))?;
        let (buckets, others): (Vec<_>, Vec<_>) =
            aggregates.iter().cloned().partition(|(_, count)| patient_of(count) == Some(patient));
        if !has_enough_blocks(table.shape) || others.iter().any(|(_, other)| other.distinct) {
            return None;
        }
        let (starts, mut table, mut counts) =
            (self.known_runs(table, patient)?.first, table.clone(), Vec::new());
        for (id, count) in buckets {
            let is_taken = table.predicate(self.c, self.faults, &count.filter);
            let (flag, is_counted) =
                (self.ids.fresh(Type::Boolean), self.c.and(is_taken, !table.columns[&patient].null));
            table.columns.insert(flag, Value::boolean(is_counted));
            counts.push((id, flag));
        }
        aggregate_with_keys(
            self.c,
            self.faults,
            &table,
            keys,
            &others,
            &[],
            Some(KeyCounts { starts, counts: &counts }),
        )
    }

    /// The same aggregates, each with the cheapest bucket: the patient, if the rows are in that order, or else so
    /// few that each can be counted in each group.
    pub(super) fn with_cheapest_buckets(
        &mut self,
        table: &Table,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Vec<(ColumnId, Aggregate)> {
        let groups = Grouping::size_of(&Vec::from_iter(keys.iter().map(|key| table.columns[key].clone())));
        let buckets = groups.map_or(0, |groups| MAX_PAIRS / groups.next_power_of_two()).min(4 * MIN_BUCKETS);
        let mut aggregates = aggregates.to_vec();
        for (_, count) in &mut aggregates {
            let Some(patient) = patient_of(count) else { continue };
            if groups.is_some_and(|groups| groups <= MIN_BUCKETS) && self.known_runs(table, patient).is_some()
            {
                count.argument = patient.into();
            } else if buckets >= MIN_BUCKETS.max(self.min_buckets) && table.shape.rows() >= MIN_ROWS {
                count.argument = count
                    .argument
                    .clone()
                    .arithmetic(Arithmetic::Remainder, Scalar::integer(buckets as i128));
            }
        }
        aggregates
    }
}
