//! `SUM(SUM(x) BY a, b) BY a` = `SUM(x) BY a`. Likewise a sum of counts, a MIN of MINs and a MAX of MAXes.

use super::Rule;
use crate::{Aggregate, AggregateFunction, ColumnId, Rel, Scalar, Type};

pub(super) struct NestedAggregates;

impl Rule for NestedAggregates {
    fn apply(&self, node: &Rel) -> Option<Rel> {
        let Rel::Aggregate { input, keys, aggregates } = node else { return None };
        let Rel::Aggregate { input: rows, keys: finer, aggregates: inner } = &**input else { return None };
        // With no keys, a sum of no counts is NULL where one count would be 0.
        if keys.is_empty() || !keys.iter().all(|key| finer.contains(key)) {
            return None;
        }
        let merged = aggregates.iter().map(|(id, outer)| Some((*id, merged(outer, inner)?)));
        Some((**rows).clone().aggregate(keys.clone(), merged.collect::<Option<_>>()?))
    }
}

/// The aggregate of all rows that `outer` gives, if it is of one of the `inner` ones.
fn merged(outer: &Aggregate, inner: &[(ColumnId, Aggregate)]) -> Option<Aggregate> {
    use AggregateFunction::{Count, Max, Min, Sum};
    let (_, inner) = inner.iter().find(|(id, _)| outer.argument.as_column() == Some(*id))?;
    let composes = matches!((outer.function, inner.function), (Sum, Sum | Count) | (Min, Min) | (Max, Max));
    let is_plain =
        !outer.distinct && !inner.distinct && outer.filter == Scalar::TRUE && inner.ty() != Type::Double;
    (composes && is_plain).then(|| inner.clone())
}
