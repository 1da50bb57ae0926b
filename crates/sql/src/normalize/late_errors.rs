//! Computes a value that can fail no earlier than it is read, so that it fails on no row that is dropped before.
//!
//! PostgreSQL does the same by merging a plain subquery into the query that reads it.

use crate::*;

type Definitions = Vec<(ColumnId, Scalar)>;

pub(super) fn postpone(node: Rel, ids: &mut ColumnIds) -> Rel {
    if let Rel::Window { .. } = node {
        return after_moving(node, ids);
    }
    let mut sides = match &node {
        Rel::Filter { .. } | Rel::Aggregate { .. } => vec![false],
        Rel::Join { kind, .. } => {
            vec![*kind == JoinKind::Full, matches!(kind, JoinKind::Left | JoinKind::Single | JoinKind::Full)]
        }
        _ => return node,
    }
    .into_iter();
    if !node.inputs().into_iter().any(is_plain_and_can_fail) {
        return node;
    }
    let outputs = node.columns();
    let keys = if let Rel::Aggregate { keys, .. } = &node { keys.clone() } else { Vec::new() };
    let (readers, mut postponed) = (Vec::from_iter(node.scalars().into_iter().cloned()), Definitions::new());
    let node = node.map_inputs(&mut |input| {
        // Beside a row without a match, the value must come out as NULL.
        let gets_nulls = sides.next() == Some(true);
        let can_wait = |definition @ (id, value): &(ColumnId, Scalar)| {
            let definition = std::slice::from_ref(definition);
            let must_stay = keys.contains(id) || gets_nulls && value.strict_columns().is_empty();
            !must_stay && readers.iter().all(|reader| reader.inlines_cheaply(definition))
        };
        if !is_plain_and_can_fail(&input) {
            return input;
        }
        let (input, taken) = without_failures(input, can_wait);
        postponed.extend(taken);
        input
    });
    let node = node.map_scalars(&mut |scalar| scalar.inline(&postponed));
    postponed.retain(|(id, _)| outputs.contains(id));
    node.extend(postponed)
}

/// Whether `rel` computes a value that can fail from rows that it has neither grouped nor numbered.
fn is_plain_and_can_fail(rel: &Rel) -> bool {
    fn is_plain(rel: &Rel) -> bool {
        match rel {
            Rel::Filter { input, .. } | Rel::Project { input, .. } => is_plain(input),
            _ => {
                matches!(rel, Rel::Scan { .. } | Rel::Join { .. } | Rel::Shared { .. } | Rel::UnionAll { .. })
            }
        }
    }
    matches!(rel, Rel::Project { .. }) && rel.can_fail_itself() && is_plain(rel)
}

/// Takes out of a projection the columns that can fail and `can_wait`. It passes on what they are made of.
pub(crate) fn without_failures(
    rel: Rel,
    can_wait: impl Fn(&(ColumnId, Scalar)) -> bool,
) -> (Rel, Definitions) {
    let Rel::Project { input, columns } = rel else { return (rel, Vec::new()) };
    let (taken, mut kept): (Definitions, Definitions) =
        columns.into_iter().partition(|column| column.1.can_fail_unguarded() && can_wait(column));
    let read: ColumnSet = taken.iter().flat_map(|(_, value)| value.columns()).collect();
    let missing = &(&read & &input.columns()) - &kept.iter().map(|(id, _)| *id).collect();
    kept.extend(missing.into_iter().map(|id| (id, id.into())));
    (input.project(kept), taken)
}

/// `LAG(f(x))` is `f(LAG(x))` where there is such a row. Likewise for the ends of a frame. So `f` meets no row that
/// the function does not fetch.
fn after_moving(node: Rel, ids: &mut ColumnIds) -> Rel {
    let Rel::Window { input, partition, order, functions: asked } = node else { return node };
    let (mut functions, mut postponed) = (Vec::new(), Definitions::new());
    for (id, function) in asked {
        let scalars = function.scalars();
        if matches!(function, WindowFunction::Aggregate(..) | WindowFunction::Adjustment(_))
            || !scalars.iter().any(|it| it.can_fail_unguarded())
        {
            functions.push((id, function));
            continue;
        }
        let mut fetched = |value: Scalar| {
            let (mut fetch, column) = (function.clone(), ids.fresh(value.ty()));
            let operands = [value.clone(), Scalar::null(value.ty())];
            fetch.scalars_mut().into_iter().zip(operands).for_each(|(scalar, operand)| *scalar = operand);
            functions.push((column, fetch));
            column
        };
        let names = scalars[0].columns().into_iter().map(|column| (column, fetched(column.into()))).collect();
        let otherwise = scalars.get(1).map_or(Scalar::null(id.ty()), |&default| default.clone());
        let value = Scalar::from(fetched(Scalar::TRUE)).choose(scalars[0].clone().rename(&names), otherwise);
        postponed.push((id, value));
    }
    Rel::Window { input, partition, order, functions }.extend(postponed)
}
