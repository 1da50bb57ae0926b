//! A group join on equalities alone is a GROUP BY of the right side, and a left join.

use crate::{Aggregate, AggregateFunction, ColumnId, ColumnIds, Comparison, Function, JoinKind, Rel, Scalar};

pub(super) fn lower(node: Rel, ids: &mut ColumnIds) -> Rel {
    let Rel::Join { kind: JoinKind::Group(aggregates), left, right, on } = &node else { return node };
    // The GROUP BY would take the rows that match nothing too.
    if node.can_fail_itself() {
        return node;
    }
    let theirs = right.columns();
    let keyed =
        |term: &Scalar| term.columns().is_disjoint(&theirs) || term.as_equality_with(&theirs).is_some();
    let mut arguments = aggregates.iter().flat_map(|(_, aggregate)| aggregate.scalars());
    if !on.conjuncts().iter().all(keyed) || !arguments.all(|argument| argument.reads_only(&theirs)) {
        return node;
    }

    let (mut right, mut keys, mut terms) = ((**right).clone(), Vec::new(), Vec::new());
    for term in on.conjuncts() {
        terms.push(match term.as_equality_with(&theirs) {
            None => term.clone(),
            Some((ours, key)) => {
                let key = right.materialize(key.clone(), ids);
                if !keys.contains(&key) {
                    keys.push(key);
                }
                ours.clone().compare(Comparison::Eq, key.into())
            }
        });
    }

    let (aggregates, counts) = counts_from_zero(aggregates.clone(), ids);
    left.clone().join(JoinKind::Left, right.aggregate(keys, aggregates), Scalar::all(terms)).extend(counts)
}

type Columns<T> = Vec<(ColumnId, T)>;

/// A left row with no match gets NULL from a join, where its count must be 0. Gives the counts among
/// `aggregates` new ids, and says how to make the old ones from them.
pub(super) fn counts_from_zero(
    mut aggregates: Columns<Aggregate>,
    ids: &mut ColumnIds,
) -> (Columns<Aggregate>, Columns<Scalar>) {
    let mut counts = Vec::new();
    for (id, _) in aggregates.iter_mut().filter(|(_, a)| a.function == AggregateFunction::Count) {
        let wanted = std::mem::replace(id, ids.fresh(id.ty()));
        counts.push((wanted, Scalar::Call(Function::Coalesce, vec![(*id).into(), Scalar::integer(0)])));
    }
    (aggregates, counts)
}
