//! Turns a subquery that reads columns of the enclosing query into an ordinary join.
//!
//! Most subqueries only compare with outer columns, and those conditions are lifted into the join
//! (`lift`, `nearest`). Any other is computed once for each distinct value of the outer columns (`domain`).

mod domain;
mod lift;
mod nearest;
mod unreached;
mod witnesses;

use crate::*;
use lift::Outer;
pub(crate) use unreached::normalize_guarded;

/// `left` joined with `right`, which may read the columns of `left`, and is evaluated for each of its rows.
pub(crate) fn apply(
    left: Rel,
    kind: JoinKind,
    right: Rel,
    on: Scalar,
    ids: &mut ColumnIds,
) -> Result<Rel, SqlError> {
    ids.check_budget()?;
    let outer = &right.free_columns() & &left.columns();
    if outer.is_empty() {
        return Ok(left.join(kind, right, on));
    }
    if kind == JoinKind::Full {
        return Err(SqlError::unsupported("a FULL JOIN that reads columns of an enclosing query"));
    }
    let asks_only_existence = matches!(kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_));
    let Peeled { core, on, outputs } = peel(right, on, asks_only_existence);
    let kind = match kind {
        JoinKind::Group(mut aggregates) => {
            let scalars = aggregates.iter_mut().flat_map(|(_, aggregate)| aggregate.scalars_mut());
            scalars.for_each(|scalar| *scalar = scalar.clone().inline(&outputs));
            JoinKind::Group(aggregates)
        }
        other => other,
    };
    match core {
        Rel::Aggregate { input, keys, aggregates }
            if keys.is_empty() && !matches!(kind, JoinKind::Group(_)) =>
        {
            // These ids may be outputs, which are NULL where `on` fails, so the group join gets others.
            let names = aggregates.iter().map(|(id, _)| (*id, ids.fresh(id.ty()))).collect();
            let rename = |x: Scalar| x.rename(&names);
            let aggregates = aggregates.into_iter().map(|(id, aggregate)| (names[&id], aggregate)).collect();
            let grouped = apply(left, JoinKind::Group(aggregates), *input, Scalar::TRUE, ids)?;
            Ok(beside_one_row(grouped, kind, rename(on), outputs.into_iter().map(|(id, x)| (id, rename(x)))))
        }
        Rel::UnionAll { inputs, columns } if asks_only_existence => {
            let (mut left, mut marks) = (left, Vec::new());
            for (place, input) in inputs.into_iter().enumerate() {
                let names = columns.iter().map(|(id, sources)| (*id, sources[place])).collect();
                let mark = ids.fresh(Type::Boolean);
                left = apply(left, JoinKind::Mark(mark), input, on.clone().rename(&names), ids)?;
                marks.push(mark.into());
            }
            Ok(beside_one_row(left, kind, Scalar::any(marks), []))
        }
        core => {
            // With its conditions lifted, the subquery would meet rows that no row of `left` asks for.
            let may_lift = !can_fail_for(&core, &outer);
            let (left, right, link) = if may_lift
                && let Some((right, terms)) =
                    lift::lift(core.clone(), &Outer { rows: &left, columns: &outer }, ids)
            {
                (left, right, Scalar::all(terms))
            } else if may_lift && let Some(parts) = nearest::split(&left, &core, &outer, ids) {
                parts
            } else {
                let (right, link) = domain::for_each_value(&left, core, &outer, ids)?;
                (left, right, link)
            };
            Ok(join_and_compute(left, kind, right, Scalar::all([link, on]), outputs, ids))
        }
    }
}

/// Whether an operator that depends on the columns `outer` can raise an error.
fn can_fail_for(rel: &Rel, outer: &ColumnSet) -> bool {
    rel.can_fail_itself() && !rel.free_columns().is_disjoint(outer)
        || rel.inputs().into_iter().any(|input| can_fail_for(input, outer))
}

/// A subquery that raises no error unless `guard` is true of an `enclosing` row. Its rows are otherwise of no use.
pub(crate) fn only_where(subquery: Rel, guard: &Scalar, enclosing: &Rel, ids: &mut ColumnIds) -> Rel {
    if !can_fail(&subquery) {
        return subquery;
    }
    let asking = guard.reads_only(&enclosing.columns()).then(|| source_of(enclosing, &guard.columns()));
    // It is the same for all rows, and is computed if any of them asks for it.
    let mut if_asked = |input: Rel| match asking.filter(|_| ids.check_budget().is_ok()) {
        Some(rows) => if_any(input, rows.clone().filter(guard.clone()), ids),
        None => input,
    };
    let may_empty_totals = *guard == Scalar::TRUE && !fails_without_rows(&subquery);
    subquery.rewrite(&mut |node| {
        if !node.can_fail_itself() {
            return node;
        }
        let (is_correlated, mut is_first) = (!node.free_columns().is_empty(), true);
        // A total divided by a count never fails.
        let some = |id: ColumnId, is_count| if is_count { Scalar::integer(1) } else { id.into() };
        let is_formula = matches!(&node, Rel::Project { input, .. } if matches!(&**input, Rel::Aggregate { keys, .. } if keys.is_empty()));
        let is_spared = may_empty_totals && is_formula && fails_with(&node, some);
        node.map_inputs(&mut |input| match std::mem::take(&mut is_first) {
            true if is_correlated => input.filter(guard.clone()),
            // A total that may have no row is no longer a constant to a scan. So it keeps its row, and loses what it adds up.
            true if is_spared && !input.can_fail_itself() => input.map_inputs(&mut if_asked),
            true if *guard == Scalar::TRUE && input.is_unique_on(&ColumnSet::new()) => input,
            true => if_asked(input),
            _ => input,
        })
    })
}

/// The rows of `input`, behind a guard: none pass unless there are any `rows`.
fn if_any(input: Rel, rows: Rel, ids: &mut ColumnIds) -> Rel {
    // The count keeps the mark of a guard, though no column of the rows be read.
    let count = ids.fresh(Type::Integer);
    let counted = rows.aggregate(Vec::new(), vec![(count, Aggregate::count_rows())]);
    let any = counted.filter(Scalar::from(count).compare(Comparison::Gt, Scalar::integer(0)));
    input.join(JoinKind::Semi, any.duplicate_as(true, ids).0, Scalar::TRUE)
}

/// Whether `node` can fail where the totals that it reads are as `total` says. If it reads anything else, any of its errors counts.
fn fails_with(node: &Rel, total: impl Fn(ColumnId, bool) -> Scalar) -> bool {
    let Rel::Project { input, columns } = node else { return node.can_fail_itself() };
    let Rel::Aggregate { aggregates, .. } = &**input else { return node.can_fail_itself() };
    let is_count = |it: &Aggregate| it.function == AggregateFunction::Count;
    let (totals, mut fails) =
        (Vec::from_iter(aggregates.iter().map(|(id, it)| (*id, total(*id, is_count(it))))), false);
    for (_, formula) in columns.iter().filter(|(_, formula)| formula.can_fail_unguarded()) {
        formula.walk(&mut |part| {
            fails |= part.can_fail_itself() && simplify(part.clone().inline(&totals)).can_fail()
        });
    }
    fails
}

/// Whether a guard could make `rel` fail, as it would `100 / COUNT(*)`.
fn fails_without_rows(rel: &Rel) -> bool {
    let empty = |id: ColumnId, is_count| if is_count { Scalar::integer(0) } else { Scalar::null(id.ty()) };
    rel.can_fail_itself() && rel.inputs().into_iter().any(has_total) && fails_with(rel, empty)
        || rel.inputs().into_iter().any(fails_without_rows)
}

/// Whether an aggregate in `rel` makes a row even of none. That of a guard is not seen.
fn has_total(rel: &Rel) -> bool {
    let own_inputs = if rel.is_guard() { 1 } else { usize::MAX };
    matches!(rel, Rel::Aggregate { keys, .. } if keys.is_empty())
        || rel.inputs().into_iter().take(own_inputs).any(has_total)
}

/// Whether a subquery can test `guard` on a copy of the `enclosing` rows at no risk. Rows that can fail may do so in the copy
/// alone, and may have guards of their own, so that each would double the query.
pub(crate) fn is_harmless_guard(guard: &Scalar, enclosing: &Rel) -> bool {
    !guard.can_fail() && is_harmless(source_of(enclosing, &guard.columns()))
}

fn can_fail(rel: &Rel) -> bool {
    rel.can_fail_itself() || rel.inputs().into_iter().any(can_fail)
}

/// Whether a copy of `rel` raises no error, and makes no subquery depend on an enclosing query.
fn is_harmless(rel: &Rel) -> bool {
    !can_fail(rel) && rel.free_columns().is_empty()
}

/// A part of `rel` that has, for each of its rows, a row with the same values in `columns`.
fn source_of<'r>(rel: &'r Rel, columns: &ColumnSet) -> &'r Rel {
    let input = match rel {
        Rel::Project { input, .. } | Rel::Window { input, .. } => input,
        Rel::Aggregate { input, keys, .. } if !keys.is_empty() => input,
        Rel::Join {
            kind: JoinKind::Left | JoinKind::Single | JoinKind::Mark(_) | JoinKind::Group(_),
            left,
            ..
        } => left,
        Rel::Filter { input, .. } if columns.is_empty() && !is_harmless(rel) => input,
        _ => return rel,
    };
    if columns.is_subset(&input.columns()) { source_of(input, columns) } else { rel }
}

/// A subquery, less the filters and projections on top of it, which the join can do instead.
struct Peeled {
    core: Rel,
    on: Scalar,
    /// The subquery's columns, in terms of the core's.
    outputs: Vec<(ColumnId, Scalar)>,
}

fn peel(mut core: Rel, mut on: Scalar, asks_only_existence: bool) -> Peeled {
    let mut outputs: Vec<(ColumnId, Scalar)> = core.columns().into_iter().map(|id| (id, id.into())).collect();
    loop {
        core = match core {
            Rel::Filter { input, predicate } => {
                on = Scalar::all([predicate, on]);
                *input
            }
            Rel::Project { input, columns }
                if outputs.iter().map(|(_, x)| x).chain([&on]).all(|x| x.inlines_cheaply(&columns)) =>
            {
                on = on.inline(&columns);
                outputs = outputs.into_iter().map(|(id, x)| (id, x.inline(&columns))).collect();
                *input
            }
            Rel::Aggregate { input, keys, aggregates }
                if asks_only_existence && !keys.is_empty() && aggregates.is_empty() =>
            {
                *input
            }
            Rel::Sort { input, offset: 0, limit: Some(1..), .. }
                if asks_only_existence && on == Scalar::TRUE =>
            {
                *input
            }
            // What is selected is computed for the rows that the LIMIT keeps.
            Rel::Sort { input, keys, offset, limit } => {
                let can_wait = |(id, _): &(ColumnId, Scalar)| keys.iter().all(|key| key.column != *id);
                let (input, postponed) = normalize::without_failures(*input, can_wait);
                let core = Rel::Sort { input: Box::new(input), keys, offset, limit };
                if postponed.is_empty() {
                    return Peeled { core, on, outputs };
                }
                core.extend(postponed)
            }
            core => return Peeled { core, on, outputs },
        }
    }
}

/// What a join gives when each left row has one candidate, whose columns `rows` holds already.
fn beside_one_row(
    rows: Rel,
    kind: JoinKind,
    on: Scalar,
    outputs: impl IntoIterator<Item = (ColumnId, Scalar)>,
) -> Rel {
    let matched = || on.clone().choose(Scalar::TRUE, Scalar::FALSE);
    match kind {
        JoinKind::Semi => rows.filter(on),
        JoinKind::Anti => rows.filter(!matched()),
        JoinKind::Mark(mark) => rows.extend(vec![(mark, matched())]),
        JoinKind::Inner => rows.filter(on).extend(outputs.into_iter().collect()),
        _ => {
            let if_matched = |(id, x): (ColumnId, _)| (id, on.clone().choose(x, Scalar::null(id.ty())));
            rows.extend(outputs.into_iter().map(if_matched).collect())
        }
    }
}

/// Joins, and then computes the subquery's `outputs`, if the join is one that keeps them.
fn join_and_compute(
    left: Rel,
    kind: JoinKind,
    mut right: Rel,
    on: Scalar,
    mut outputs: Vec<(ColumnId, Scalar)>,
    ids: &mut ColumnIds,
) -> Rel {
    outputs.retain(|(id, value)| kind.keeps_right_columns() && value.as_column() != Some(*id));
    if kind != JoinKind::Inner && !outputs.is_empty() {
        // A left row with no match must get NULLs, even from an expression that makes something of NULLs.
        let matched = right.materialize(Scalar::TRUE, ids);
        for (id, value) in &mut outputs {
            *value = Scalar::from(matched).choose(value.clone(), Scalar::null(id.ty()));
        }
    }
    left.join(kind, right, on).extend(outputs)
}

/// The rows of each partition that ORDER BY, OFFSET and LIMIT would keep of it.
pub(crate) fn limit_each(
    input: Rel,
    partition: Vec<ColumnId>,
    order: Vec<SortKey>,
    (offset, limit): (u64, Option<u64>),
    ids: &mut ColumnIds,
) -> Rel {
    let number = ids.fresh(Type::Integer);
    let functions = vec![(number, WindowFunction::RowNumber)];
    let bound = |how, value: i128| Scalar::from(number).compare(how, Scalar::integer(value));
    let bounds = match (i128::from(offset), limit) {
        (offset, Some(1)) => vec![bound(Comparison::Eq, offset + 1)],
        (offset, limit) => {
            let end = limit.map(|limit| bound(Comparison::Le, offset + i128::from(limit)));
            (offset > 0).then(|| bound(Comparison::Gt, offset)).into_iter().chain(end).collect()
        }
    };
    Rel::Window { input: Box::new(input), partition, order, functions }.filter(Scalar::all(bounds))
}
