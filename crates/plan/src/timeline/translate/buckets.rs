//! The disclosure policy's counts of patients, for which a lower bound will do (see [`Function::Bucket`]).

use std::borrow::Cow;

use trefoil_circuits::histogram::has_enough_blocks;
use trefoil_gates::Shape;
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Function, Rel, Scalar};

use super::{Branch, Translator};
use crate::timeline::logical::parts::Parts;
use crate::timeline::logical::scalars::not_null;

/// What stands for the bucket of a key.
#[derive(Clone, Copy)]
pub enum Buckets {
    /// A block of the timeline, where that is close enough. The groups must be few enough to be counted side by side.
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
    /// Each count by blocks, and the part that is true in the rows that it counts.
    pub key_counts: Vec<(ColumnId, ColumnId)>,
}

impl Translator<'_, '_> {
    /// Adds to `parts` what the counts by blocks need. With few rows, the keys are counted exactly.
    pub fn take_buckets(
        &mut self,
        branches: &[Branch],
        aggregates: &[(ColumnId, Aggregate)],
        parts: &mut Parts,
    ) -> Bucketed {
        let extent = self.lowering.sizes.table_groups[self.memo.table_group()];
        let by_blocks = has_enough_blocks(Shape::new(extent.chunks, extent.len));
        let mut taken = Bucketed::default();
        for (id, count) in aggregates {
            let is_key = |key: &&Scalar| branches.iter().all(|branch| self.is_key_or_null(branch, key));
            match bucketed(&count.argument).filter(is_key).cloned() {
                None => taken.aggregates.push((*id, count.clone())),
                Some(argument) if !by_blocks => {
                    taken.aggregates.push((*id, Aggregate { argument, ..count.clone() }))
                }
                Some(key) => {
                    let filter = Scalar::all([count.filter.clone(), not_null(key)]);
                    let any = Aggregate { filter, ..Aggregate::new(AggregateFunction::Max, Scalar::TRUE) };
                    parts.add(&mut self.lowering.ids, *id, &any);
                    let flag = parts.results.pop().and_then(|(_, flag)| flag.as_column());
                    taken.key_counts.push((*id, flag.expect("an extreme is one part")));
                }
            }
        }
        taken
    }
}
