//! The counts of distinct keys that are left to the operator that adds up the groups.
//!
//! That pays if the groups are many, since it may then sort the rows once for those counts and for all the totals. It
//! also pays if an index has the rows in such an order already.

use trefoil_operators::KeyCount;
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Scalar, WindowFunction};

use super::{Branch, Translator};
use crate::timeline::logical::form::Definition;
use crate::timeline::logical::parts::Parts;
use crate::timeline::logical::scalars::not_null;

/// With fewer groups, the first row of each key in each is found by scans in any case.
const MANY_GROUPS: usize = 256;

impl Translator<'_, '_> {
    /// Those of the `aggregates` that are such counts. Adds the flag of each to `parts`.
    pub fn take_key_counts(
        &mut self,
        branches: &[Branch],
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
        parts: &mut Parts,
    ) -> Vec<KeyCount> {
        let [branch] = branches else { return Vec::new() };
        let counts_keys = |(_, call): &&(ColumnId, Aggregate)| {
            call.distinct
                && call.function == AggregateFunction::Count
                && self.is_key_or_null(branch, &call.argument)
        };
        let counts = Vec::from_iter(aggregates.iter().filter(counts_keys));
        if counts.is_empty()
            || !(self.has_index(branch, keys) || self.has_many_groups_of_one_row(branch, keys))
        {
            return Vec::new();
        }
        let take = |(id, count): &(ColumnId, Aggregate)| {
            let filter = Scalar::all([count.filter.clone(), not_null(count.argument.clone())]);
            let any = Aggregate { filter, ..Aggregate::new(AggregateFunction::Max, Scalar::TRUE) };
            parts.add(&mut self.lowering.ids, *id, &any);
            let flag = parts.results.pop().and_then(|(_, flag)| flag.as_column());
            KeyCount { id: *id, flag: flag.expect("an extreme is one part") }
        };
        counts.into_iter().map(take).collect()
    }

    /// Whether such counts are made along with the `holistic` aggregates. The groups must then be sure to be listed.
    pub fn counts_keys_with_percentiles(
        &self,
        branches: &[Branch],
        keys: &[ColumnId],
        holistic: &[(ColumnId, &Aggregate)],
    ) -> bool {
        matches!((branches, keys), ([branch], [_]) if self.has_index(branch, keys))
            && holistic.iter().all(|(_, call)| !call.distinct)
    }

    /// Whether one row of each combination tells its group, and a clustered index may do better than the scans.
    fn has_index(&self, branch: &Branch, keys: &[ColumnId]) -> bool {
        let values = Vec::from_iter(keys.iter().map(|key| &branch.columns[key]));
        let reads = |scalar: &Scalar, is_meant: fn(&Definition) -> bool| {
            scalar.columns().into_iter().any(|it| self.form.definition_of(&it.into()).is_some_and(is_meant))
        };
        // Scans tell periods apart for nothing, and rows that were picked by their number may be distinct already.
        let is_number = |it: &Definition| matches!(it, Definition::Window(it) if it.function == WindowFunction::RowNumber);
        self.form.free_in(values.iter().copied()).len() == 1
            && values.iter().any(|value| self.is_clustered_by(value))
            && !values.iter().any(|value| reads(value, |it| matches!(it, Definition::Date(_))))
            && !branch.select.filter.iter().any(|term| reads(term, is_number))
    }

    /// Whether a value is a column by which its table has a clustered index.
    fn is_clustered_by(&self, value: &Scalar) -> bool {
        let Some(&Definition::Stored { table, column, .. }) = self.form.definition_of(value) else {
            return false;
        };
        let (schema, sizes) = (self.lowering.schema, self.lowering.sizes);
        let (table_group, planes) =
            (schema.tables[table].table_group, &schema.table_layout(table).columns[column].value);
        // A table that has a projection costs less there.
        let order = trefoil_schema::Order::Clustered { key: planes.clone() };
        !sizes.has_projection(table) && sizes.structures_of(table_group).any(|it| it.order == order)
    }

    /// Whether the groups are many, and one row of each combination tells its group.
    fn has_many_groups_of_one_row(&mut self, branch: &Branch, keys: &[ColumnId]) -> bool {
        let mut values: Vec<Scalar> = keys.iter().map(|key| branch.columns[key].clone()).collect();
        let [row] = Vec::from_iter(self.form.free_in(&values))[..] else { return false };
        // A key's rows of one period lie together, so periods cost nothing to tell apart.
        values.retain(|value| value.columns().into_iter().any(|it| self.form.date_of(&it.into()).is_none()));
        let own: Vec<Scalar> =
            branch.select.filter.iter().filter(|term| self.form.reads_only(term, row)).cloned().collect();
        self.optimizer().with_context(|cx| {
            let domains = values.iter().map(|value| cx.domains.domain(cx.form, row, &own, value));
            let mut sizes = domains.map(|domain| Some(domain?.size.unwrap_or(usize::MAX)));
            sizes.try_fold(1, |groups, size| Some(size?.saturating_mul(groups))) >= Some(MANY_GROUPS)
        })
    }
}
