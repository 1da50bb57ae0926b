//! "The last encounter before this fill": a first row among those that an inequality admits.
//!
//! If the inequality is on the first key of the order, the subquery can be asked in two steps that need
//! no pairs of rows: what is the best value of that key, and which is the first row with that value?

use super::lift::{Outer, key_equalities, lift};
use super::{apply, limit_each};
use crate::*;

/// `left` with that best value, the rows to join it to, and the join's condition. `None` if `subquery` is
/// not of this shape.
pub(super) fn split(
    left: &Rel,
    subquery: &Rel,
    outer: &ColumnSet,
    ids: &mut ColumnIds,
) -> Option<(Rel, Rel, Scalar)> {
    let Rel::Sort { input, keys, offset: 0, limit: Some(1) } = subquery else { return None };
    let (first, others) = keys.split_first()?;
    let (mut rows, mut terms) = lift((**input).clone(), &Outer { rows: left, columns: outer }, ids)?;
    let mut partition = Vec::new();
    key_equalities(&mut rows, &mut terms, &mut partition, ids);
    let (copy, names) = rows.duplicate(ids);
    let admitted = Scalar::all(terms.clone());

    // What is left in `terms` says which partition; the rest may only be about the first key.
    let mut loose = &rows.columns() - &partition.iter().copied().collect();
    terms.retain(|term| term.columns().is_disjoint(&loose));
    loose.remove(&first.column);
    if !admitted.columns().is_disjoint(&loose) || !admitted.null_rejected().contains(&first.column) {
        return None;
    }

    let best = ids.fresh(first.column.ty());
    let function = if first.descending { AggregateFunction::Max } else { AggregateFunction::Min };
    let extreme = vec![(best, Aggregate::new(function, names[&first.column].into()))];
    let left = apply(left.clone(), JoinKind::Group(extreme), copy, admitted.rename(&names), ids).ok()?;
    partition.push(first.column);
    terms.push(Scalar::from(first.column).compare(Comparison::Eq, best.into()));
    Some((left, limit_each(rows, partition, others.to_vec(), (0, Some(1)), ids), Scalar::all(terms)))
}
