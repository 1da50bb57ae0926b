//! A public list, such as of years, left-joined and grouped by so that empty groups show.
//!
//! The groups are made by an inner join, which is only an expression, and the list is joined to them after.

use super::group_joins::counts_from_zero;
use super::public;
use crate::{Aggregate, ColumnId, ColumnIds, Comparison, JoinKind, Rel, Scalar};

pub(super) fn group_first(node: Rel, ids: &mut ColumnIds) -> Rel {
    let Rel::Aggregate { input, keys, aggregates } = &node else { return node };
    let Rel::Join { kind: JoinKind::Left, left: list, right, on } = &**input else { return node };
    let Rel::Values { columns, .. } = &**list else { return node };
    let theirs = right.columns();
    let needs_match = |(_, aggregate): &(ColumnId, Aggregate)| {
        let present = Scalar::all([aggregate.filter.clone(), !aggregate.argument.clone().is_null()]);
        !present.can_fail() && !present.null_rejected().is_disjoint(&theirs)
    };
    if keys.is_empty() || !keys.iter().all(|key| columns.contains(key)) || !aggregates.iter().all(needs_match)
    {
        return node;
    }
    let matches = public::fold((**right).clone().join(JoinKind::Inner, (**list).clone(), on.clone()));
    if matches!(matches, Rel::Join { .. }) {
        return node;
    }

    let names = columns.iter().map(|&id| (id, ids.fresh(id.ty()))).collect();
    let (aggregates, counts) = counts_from_zero(aggregates.clone(), ids);
    let groups = matches.aggregate(keys.clone(), aggregates).rename(&names);
    let same = |&key: &ColumnId| Scalar::from(key).compare(Comparison::NotDistinct, names[&key].into());
    let listed = (**list).clone().aggregate(keys.clone(), Vec::new());
    listed.join(JoinKind::Left, groups, Scalar::all(keys.iter().map(same))).extend(counts)
}
