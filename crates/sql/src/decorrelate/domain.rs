//! Computes a subquery for all distinct values of the outer columns at once: Neumann and Kemper,
//! "Unnesting Arbitrary Queries", BTW 2015.

use super::{apply, limit_each};
use crate::*;

/// The rows of `subquery` for each value that `left` has in the columns `outer`, beside a copy of that
/// value, and the condition that joins them back to `left`.
pub(super) fn for_each_value(
    left: &Rel,
    subquery: Rel,
    outer: &ColumnSet,
    ids: &mut ColumnIds,
) -> Result<(Rel, Scalar), SqlError> {
    let (mut copy, mut names) = left.duplicate(ids);
    names.retain(|id, _| outer.contains(id));
    let mut keys: Vec<(Scalar, ColumnId)> = names.iter().map(|(&id, &copy)| (id.into(), copy)).collect();
    // `1.0` and `1.00` are two values here, since their quotients can differ.
    let fixed = convert::fixed_scales(left);
    for (&id, &twin) in names.iter().filter(|(id, _)| id.ty().is_number() && !fixed.contains_key(id)) {
        let scale = |column: ColumnId| Scalar::Call(Function::ScaleOf, vec![column.into()]);
        keys.push((scale(id), copy.materialize(scale(twin), ids)));
    }
    let domain = copy.aggregate(keys.iter().map(|(_, key)| *key).collect(), Vec::new());
    let link =
        Scalar::all(keys.into_iter().map(|(ours, key)| ours.compare(Comparison::NotDistinct, key.into())));
    Ok((push(domain, subquery.rename(&names), ids)?, link))
}

/// Each row of `domain`, which has no duplicates, beside the rows that `rel` has for it.
fn push(domain: Rel, rel: Rel, ids: &mut ColumnIds) -> Result<Rel, SqlError> {
    let values = domain.columns();
    if rel.free_columns().is_disjoint(&values) {
        return Ok(domain.join(JoinKind::Inner, rel, Scalar::TRUE));
    }
    let with_values = |keys: Vec<ColumnId>| values.iter().copied().chain(keys).collect::<Vec<_>>();
    Ok(match rel {
        Rel::Filter { input, predicate } => push(domain, *input, ids)?.filter(predicate),
        Rel::Project { input, columns } => push(domain, *input, ids)?
            .project(values.iter().map(|&id| (id, id.into())).chain(columns).collect()),
        Rel::Join { kind: JoinKind::Full, .. } => {
            return Err(SqlError::unsupported("a FULL JOIN that reads columns of an enclosing query"));
        }
        Rel::Join { kind, left, right, on } => apply(push(domain, *left, ids)?, kind, *right, on, ids)?,
        Rel::Aggregate { input, keys, aggregates } if keys.is_empty() => {
            apply(domain, JoinKind::Group(aggregates), *input, Scalar::TRUE, ids)?
        }
        Rel::Aggregate { input, keys, aggregates } => {
            push(domain, *input, ids)?.aggregate(with_values(keys), aggregates)
        }
        Rel::Window { input, partition, order, functions } => {
            let input = Box::new(push(domain, *input, ids)?);
            Rel::Window { input, partition: with_values(partition), order, functions }
        }
        Rel::Sort { input, keys, offset, limit } => {
            limit_each(push(domain, *input, ids)?, with_values(Vec::new()), keys, (offset, limit), ids)
        }
        Rel::UnionAll { inputs, mut columns } => {
            // Each input gets its own copy of the domain, and the union takes over the ids.
            let mut copies: Vec<(ColumnId, Vec<ColumnId>)> =
                values.iter().map(|&id| (id, Vec::new())).collect();
            let mut pushed = Vec::new();
            for input in inputs {
                let (copy, names) = domain.duplicate(ids);
                copies.iter_mut().for_each(|(id, sources)| sources.push(names[id]));
                pushed.push(push(copy, input.rename(&names), ids)?);
            }
            columns.extend(copies);
            Rel::UnionAll { inputs: pushed, columns }
        }
        Rel::Scan { .. } | Rel::Values { .. } | Rel::Shared { .. } => unreachable!("a leaf reads no columns"),
    })
}
