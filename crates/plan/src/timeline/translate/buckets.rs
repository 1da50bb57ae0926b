//! The counts of distinct keys that are left to the operator that adds up the groups.
//!
//! For the disclosure policy's counts of patients a lower bound will do (see [`Function::Bucket`]). An exact count is
//! left to it if the groups are many, since it may then sort the rows once for that and for all the totals.

use std::borrow::Cow;

use trefoil_circuits::histogram::has_enough_blocks;
use trefoil_gates::Shape;
use trefoil_operators::KeyCount;
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Function, Rel, Scalar};

use super::{Branch, Translator};
use crate::timeline::logical::parts::Parts;
use crate::timeline::logical::scalars::not_null;

/// With fewer groups, the first row of each key in each is found by scans in any case.
const MANY_GROUPS: usize = 256;

/// What stands for the bucket of a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Buckets {
    /// A block of the timeline, where that is close enough. The rows must lie in one layer.
    Blocks,
    /// The key itself.
    Keys,
}

impl Buckets {
    pub fn chosen_in(self, rel: &Rel) -> Cow<'_, Rel> {
        match self {
            Buckets::Blocks => Cow::Borrowed(rel),
            Buckets::Keys => {
                Cow::Owned(rel.clone().map_scalars(&mut |it| bucketed(&it).cloned().unwrap_or(it)))
            }
        }
    }
}

fn bucketed(scalar: &Scalar) -> Option<&Scalar> {
    if let Scalar::Call(Function::Bucket, arguments) = scalar { arguments.first() } else { None }
}

/// The aggregates of a GROUP BY, with the counts of the key's buckets taken out.
#[derive(Default)]
pub struct Bucketed {
    pub aggregates: Vec<(ColumnId, Aggregate)>,
    /// The flag of each is a part.
    pub key_counts: Vec<KeyCount>,
}

impl Translator<'_, '_> {
    /// Adds to `parts` what the counts of keys need. With few rows, the policy's are ordinary exact counts.
    pub fn take_key_counts(
        &mut self,
        branches: &[Branch],
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
        parts: &mut Parts,
    ) -> Bucketed {
        let extent = self.lowering.sizes.table_groups[self.memo.table_group()];
        let by_blocks = has_enough_blocks(Shape::new(extent.chunks, extent.len));
        let mut taken = Bucketed::default();
        for (id, count) in aggregates {
            let (is_exact, counted) =
                bucketed(&count.argument).map_or((true, &count.argument), |key| (!by_blocks, key));
            let is_count = count.distinct && count.function == AggregateFunction::Count;
            if !is_count || !branches.iter().all(|branch| self.is_key_or_null(branch, counted)) {
                taken.aggregates.push((*id, count.clone()));
            } else if is_exact && !self.has_many_groups_of_one_row(branches, keys) {
                taken.aggregates.push((*id, Aggregate { argument: counted.clone(), ..count.clone() }));
            } else {
                let filter = Scalar::all([count.filter.clone(), not_null(counted.clone())]);
                let any = Aggregate { filter, ..Aggregate::new(AggregateFunction::Max, Scalar::TRUE) };
                parts.add(&mut self.lowering.ids, *id, &any);
                let flag = parts.results.pop().and_then(|(_, flag)| flag.as_column());
                taken.key_counts.push(KeyCount {
                    id: *id,
                    flag: flag.expect("an extreme is one part"),
                    is_exact,
                });
            }
        }
        taken
    }

    /// Whether the groups are many, and all of a key's rows that count will lie in one layer.
    fn has_many_groups_of_one_row(&mut self, branches: &[Branch], keys: &[ColumnId]) -> bool {
        let ([branch], Buckets::Blocks) = (branches, self.buckets) else { return false };
        let values: Vec<Scalar> = keys.iter().map(|key| branch.columns[key].clone()).collect();
        let [row] = Vec::from_iter(self.form.free_in(&values))[..] else { return false };
        let own: Vec<Scalar> =
            branch.select.filter.iter().filter(|term| self.form.reads_only(term, row)).cloned().collect();
        self.optimizer().with_context(|cx| {
            let domains = values.iter().map(|value| cx.domains.domain(cx.form, row, &own, value));
            let sizes = domains.map(|domain| Some(domain?.size.unwrap_or(usize::MAX)));
            sizes
                .collect::<Option<Vec<_>>>()
                .is_some_and(|sizes| sizes.into_iter().fold(1, usize::saturating_mul) >= MANY_GROUPS)
        })
    }
}
