//! Gives each join its simplest kind and inputs. (Filters above a join do more: see `push_down`.)

use crate::{Aggregate, ColumnId, ColumnIds, Comparison, JoinKind, Rel, Scalar, Type};

pub(super) fn simplify(node: Rel, ids: &mut ColumnIds) -> Rel {
    match node {
        Rel::Join { kind: JoinKind::Single, left, right, on } if right.matches_once(&on) => {
            left.join(JoinKind::Left, *right, on)
        }
        Rel::Join { kind: JoinKind::Mark(mark), left, right, on } if never_matches(&right, &on) => {
            left.extend(vec![(mark, Scalar::FALSE)])
        }
        Rel::Join { kind: JoinKind::Anti, left, right, on } if never_matches(&right, &on) => *left,
        Rel::Join { kind, left, right, on } if !kind.keeps_right_columns() => {
            let counts_rows = matches!(kind, JoinKind::Group(_));
            sink(kind, *left, if counts_rows { *right } else { without_distinct(*right) }, on)
        }
        Rel::Filter { input, predicate } => {
            let mut input = *input;
            let terms =
                predicate.into_conjuncts().into_iter().map(|term| count_as_exists(term, &mut input, ids));
            let predicate = Scalar::all(terms);
            input.filter(predicate)
        }
        other => other,
    }
}

fn never_matches(right: &Rel, on: &Scalar) -> bool {
    *on == Scalar::FALSE || matches!(right, Rel::Filter { predicate, .. } if *predicate == Scalar::FALSE)
}

/// The same rows, but for how often each is there.
pub(super) fn without_distinct(rel: Rel) -> Rel {
    match rel {
        Rel::Aggregate { input, keys, aggregates } if aggregates.is_empty() && !keys.is_empty() => {
            without_distinct(*input)
        }
        Rel::Filter { .. } | Rel::Project { .. } | Rel::UnionAll { .. } => {
            rel.map_inputs(&mut without_distinct)
        }
        other => other,
    }
}

/// Applies a subquery to the one side of a join that it is about, so that inner joins stay together.
fn sink(kind: JoinKind, left: Rel, right: Rel, on: Scalar) -> Rel {
    let mut read = on.columns();
    let mut can_fail = on.can_fail();
    if let JoinKind::Group(aggregates) = &kind {
        for scalar in aggregates.iter().flat_map(|(_, aggregate)| aggregate.scalars()) {
            read.extend(scalar.columns());
            can_fail |= scalar.can_fail();
        }
    }
    match left {
        Rel::Join { kind: above @ (JoinKind::Inner | JoinKind::Left), left: a, right: b, on: between }
            if !can_fail =>
        {
            if read.is_disjoint(&b.columns()) {
                sink(kind, *a, right, on).join(above, *b, between)
            } else if above == JoinKind::Inner && read.is_disjoint(&a.columns()) {
                a.join(above, sink(kind, *b, right, on), between)
            } else {
                a.join(above, *b, between).join(kind, right, on)
            }
        }
        left => left.join(kind, right, on),
    }
}

/// `(SELECT COUNT(*) ...) > 0` is `EXISTS (...)`. The count stays, to be pruned if nothing else reads it.
fn count_as_exists(term: Scalar, input: &mut Rel, ids: &mut ColumnIds) -> Scalar {
    let Scalar::Compare(how, count, bound) = &term else { return term };
    let exists = match (how, bound.as_number()) {
        (Comparison::Gt | Comparison::Ne, Some(0)) | (Comparison::Ge, Some(1)) => true,
        (Comparison::Eq | Comparison::Le, Some(0)) | (Comparison::Lt, Some(1)) => false,
        _ => return term,
    };
    match count.as_column().and_then(|count| add_mark(input, count, ids)) {
        Some(mark) if exists => mark.into(),
        Some(mark) => !Scalar::from(mark),
        None => term,
    }
}

/// If `rel` is the group join that makes `count`, adds a column that says whether the count is not 0.
fn add_mark(rel: &mut Rel, count: ColumnId, ids: &mut ColumnIds) -> Option<ColumnId> {
    let Rel::Join { kind: JoinKind::Group(aggregates), right, on, .. } = &*rel else { return None };
    let (_, aggregate) = aggregates.iter().find(|(id, _)| *id == count)?;
    // A copy might break ties in another way than the rows that are counted.
    if *aggregate != (Aggregate { filter: aggregate.filter.clone(), ..Aggregate::count_rows() })
        || right.has_open_ties()
    {
        return None;
    }
    let (right, names) = right.duplicate(ids);
    let on = Scalar::all([on.clone(), aggregate.filter.clone()]).rename(&names);
    let mark = ids.fresh(Type::Boolean);
    *rel = rel.take().join(JoinKind::Mark(mark), right, on);
    Some(mark)
}
