//! Lifts the conditions on outer columns out of a subquery.

use super::limit_each;
use crate::*;

/// The enclosing rows, and those of their columns that a subquery reads.
pub(super) struct Outer<'a> {
    pub(super) rows: &'a Rel,
    pub(super) columns: &'a ColumnSet,
}

/// A relation that reads none of the columns `outer`, and conditions that pick from it the rows of `rel`.
/// `None` if some operator is in the way.
pub(super) fn lift(rel: Rel, outer: &Outer, ids: &mut ColumnIds) -> Option<(Rel, Vec<Scalar>)> {
    if rel.free_columns().is_disjoint(outer.columns) {
        return Some((rel, Vec::new()));
    }
    let (node, terms) = match rel {
        Rel::Filter { input, predicate } => {
            let (input, mut terms) = lift(*input, outer, ids)?;
            let local = divide(predicate, outer.columns, &mut terms);
            (input.filter(local), terms)
        }
        Rel::Project { input, mut columns } => {
            let (input, terms) = lift(*input, outer, ids)?;
            let hidden = &input.columns() - &columns.iter().map(|(id, _)| *id).collect();
            columns.extend(hidden.into_iter().map(|id| (id, id.into())));
            (input.project(columns), terms)
        }
        Rel::Join { kind, left, right, on } if kind != JoinKind::Full => {
            let (left, mut terms) = lift(*left, outer, ids)?;
            let (right, more) = lift(*right, outer, ids)?;
            let mut on = Scalar::all(more.into_iter().chain([on]));
            if kind == JoinKind::Inner {
                on = divide(on, outer.columns, &mut terms);
            }
            (left.join(kind, right, on), terms)
        }
        Rel::Aggregate { input, mut keys, aggregates } if !keys.is_empty() => {
            let (input, terms) = lift_past_groups(*input, &mut keys, outer, ids)?;
            (input.aggregate(keys, aggregates), terms)
        }
        Rel::Window { input, mut partition, order, functions } => {
            let (input, terms) = lift_past_groups(*input, &mut partition, outer, ids)?;
            (Rel::Window { input: Box::new(input), partition, order, functions }, terms)
        }
        Rel::Sort { input, keys, offset, limit } => {
            let mut partition = Vec::new();
            let (input, terms) = lift_past_groups(*input, &mut partition, outer, ids)?;
            (limit_each(input, partition, keys, (offset, limit), ids), terms)
        }
        _ => return None,
    };
    let node = localize(node, &terms, outer);
    node.columns_read().is_disjoint(outer.columns).then_some((node, terms))
}

/// Moves the conjuncts that read outer columns to `lifted`, and returns the rest.
fn divide(condition: Scalar, outer: &ColumnSet, lifted: &mut Vec<Scalar>) -> Scalar {
    let mut terms = condition.into_conjuncts();
    lifted.extend(terms.extract_if(.., |term| !term.columns().is_disjoint(outer)));
    Scalar::all(terms)
}

/// Replaces outer columns with what `terms` say they equal. Rows for which that is untrue will be dropped.
fn localize(node: Rel, terms: &[Scalar], outer: &Outer) -> Rel {
    let local = |id: ColumnId| {
        let mut equalities = terms.iter().filter_map(|term| term.as_equality_with(outer.columns));
        let ours = equalities.find(|(_, theirs)| theirs.as_column() == Some(id))?.0.clone();
        if !id.ty().is_number() {
            return Some((id, ours));
        }
        // Equal numbers can have different scales.
        let scale = convert::fixed_scales(outer.rows).remove(&id)?;
        let own = ours.as_column().and_then(|own| convert::fixed_scales(&node).remove(&own));
        Some((id, if own.as_ref() == Some(&scale) { ours } else { convert::with_scale(ours, scale) }))
    };
    let locals: Vec<_> = node.columns_read().intersection(outer.columns).copied().filter_map(local).collect();
    node.map_scalars(&mut |scalar| scalar.inline(&locals))
}

/// Lifts from the input of an operator that works on groups, adding `keys` until each condition keeps or
/// drops whole groups.
fn lift_past_groups(
    input: Rel,
    keys: &mut Vec<ColumnId>,
    outer: &Outer,
    ids: &mut ColumnIds,
) -> Option<(Rel, Vec<Scalar>)> {
    let (mut input, mut terms) = lift(input, outer, ids)?;
    key_equalities(&mut input, &mut terms, keys, ids);
    let loose = &input.columns() - &keys.iter().copied().collect();
    terms.iter().all(|term| term.columns().is_disjoint(&loose)).then_some((input, terms))
}

/// Makes the inner side of each equality among `terms` a column of `input`, and adds it to `keys`.
pub(super) fn key_equalities(
    input: &mut Rel,
    terms: &mut [Scalar],
    keys: &mut Vec<ColumnId>,
    ids: &mut ColumnIds,
) {
    for term in terms {
        let columns = input.columns();
        if let Some((theirs, ours)) = term.as_equality_with(&columns) {
            let key = input.materialize(ours.clone(), ids);
            *term = Scalar::from(key).compare(Comparison::Eq, theirs.clone());
            if !keys.contains(&key) {
                keys.push(key);
            }
        }
    }
}
