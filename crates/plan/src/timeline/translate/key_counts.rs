//! The counts of distinct keys that are left to the operator that adds up the groups.
//!
//! That pays if the groups are many, since it may then sort the rows once for those counts and for all the totals.

use trefoil_operators::KeyCount;
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Scalar};

use super::{Branch, Translator};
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
        if counts.is_empty() || !self.has_many_groups_of_one_row(branch, keys) {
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
