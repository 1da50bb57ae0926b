//! Window functions whose tie-breakers need not put a whole day in order.
//!
//! With `ORDER BY date, x`, all rows of a day but the first have a *peer* before them: a row of the same date. A test
//! such as `date - LAG(date + supply) > 30` then has one outcome whichever peer that is, since supplies are positive.
//! So only the day's first row needs its true neighbour, and the others may see themselves. Finding the first and the
//! last row of each day takes a tournament, where the whole order would take a sort.

use trefoil_sql::{AggregateFunction, Bound, Frame, FrameUnit, Scalar, WindowFunction};

use super::Context;
use crate::timeline::logical::form::{Definition, Form, Window};
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::scalars::{as_is_true, replaced, zero};

/// The same conjunction, with windows that skip peers where that makes no difference.
pub fn in_filter(cx: &mut Context<'_>, terms: Vec<Scalar>) -> Vec<Scalar> {
    if terms.iter().all(|term| tie_broken(cx.form, term).is_empty()) {
        return terms;
    }
    let rewrite = |term: &Scalar| {
        let term = in_condition(cx, term.clone());
        in_value(cx, term, &terms)
    };
    terms.iter().map(rewrite).collect()
}

/// The same value at the rows where all of `known` is true.
pub fn in_value(cx: &mut Context<'_>, mut scalar: Scalar, known: &[Scalar]) -> Scalar {
    let windows = tie_broken(cx.form, &scalar);
    if windows.is_empty() {
        return scalar;
    }
    for (column, window) in windows {
        if known.iter().any(|term| outcome_beside(cx, term, &window) == Some(false)) {
            scalar = replaced(scalar, &column, &skipping(cx.form, window));
        }
    }
    in_cases(cx, scalar)
}

/// Whether the `columns` are all LAG, or all LEAD, and `condition` is true of no row in which they see a peer.
pub fn rejects_peers(cx: &mut Context<'_>, condition: &Scalar, columns: &[Scalar]) -> bool {
    let mut are_all_by = |step: i64| {
        columns.iter().all(|column| match &tie_broken(cx.form, column)[..] {
            [(_, window)] if matches!(window.function, WindowFunction::Shift { offset, .. } if offset == step) => {
                outcome_beside(cx, condition, window) == Some(false)
            }
            _ => false,
        })
    };
    are_all_by(1) || are_all_by(-1)
}

/// A running sum of what only a day's first row can add, as one that need not tell a day's rows apart.
pub fn running_sum(cx: &mut Context<'_>, window: &Window) -> Option<Window> {
    let WindowFunction::Aggregate(call, Frame { start: Bound::Unbounded, end: Bound::Offset(0), .. }) =
        &window.function
    else {
        return None;
    };
    let Scalar::Case { branches, otherwise } = &call.argument else { return None };
    let [(condition, then)] = &branches[..] else { return None };
    if call.function != AggregateFunction::Sum
        || call.filter != Scalar::TRUE
        || !has_tie_breakers(cx.form, window)
    {
        return None;
    }
    let added_by_peers = if outcome_beside(cx, condition, window)? { then } else { otherwise };
    let by_date = Frame { unit: FrameUnit::Range, start: Bound::Unbounded, end: Bound::Offset(0) };
    let function = WindowFunction::Aggregate(call.clone(), by_date);
    (*added_by_peers == zero(then.ty())).then(|| Window {
        order: window.order[..1].to_vec(),
        function,
        ..window.clone()
    })
}

fn in_cases(cx: &mut Context<'_>, scalar: Scalar) -> Scalar {
    let Scalar::Case { branches, otherwise } = scalar else {
        return scalar.map_children(&mut |child| in_cases(cx, child));
    };
    let branch = |(when, then): (Scalar, Scalar)| {
        let then = in_value(cx, then, when.conjuncts());
        (Scalar::all(in_filter(cx, when.into_conjuncts())), then)
    };
    Scalar::Case {
        branches: branches.into_iter().map(branch).collect(),
        otherwise: Box::new(in_cases(cx, *otherwise)),
    }
}

/// A condition that is true in the same rows.
fn in_condition(cx: &mut Context<'_>, mut condition: Scalar) -> Scalar {
    for (column, window) in tie_broken(cx.form, &condition) {
        if outcome(cx, &condition, &column, &window).is_some() {
            condition = replaced(condition, &column, &skipping(cx.form, window));
        }
    }
    condition
}

fn skipping(form: &mut Form, window: Window) -> Scalar {
    let ty = window.function.ty();
    form.define(Definition::Window(Window { skips_peers: true, ..window }), ty)
}

fn has_tie_breakers(form: &Form, window: &Window) -> bool {
    matches!(&window.order[..], [first, _, ..] if form.date_of(&first.value).is_some())
        && !form.is_date_nullable
}

/// The columns of `scalar` that look at the rows on one side of their own, in an order with tie-breakers.
fn tie_broken(form: &Form, scalar: &Scalar) -> Vec<(Scalar, Window)> {
    let window = |column| match form.definition(column) {
        Definition::Window(window) if !window.skips_peers && has_tie_breakers(form, window) => {
            argument(window).map(|_| (column.into(), window.clone()))
        }
        _ => None,
    };
    scalar.columns().into_iter().filter_map(window).collect()
}

/// What a function that can skip peers reads: LAG, LEAD, or an extreme of all earlier rows.
fn argument(window: &Window) -> Option<&Scalar> {
    const EARLIER: Frame = Frame { unit: FrameUnit::Rows, start: Bound::Unbounded, end: Bound::Offset(-1) };
    match &window.function {
        WindowFunction::Shift { argument, offset: 1 | -1, .. } => Some(argument),
        WindowFunction::Aggregate(call, EARLIER) if call.filter == Scalar::TRUE => {
            matches!(call.function, AggregateFunction::Min | AggregateFunction::Max).then_some(&call.argument)
        }
        _ => None,
    }
}

/// The outcome of `condition` in the rows that have a peer on the side that `window` looks at, if it has one. It may
/// follow from any window of the same order and side.
fn outcome_beside(cx: &mut Context<'_>, condition: &Scalar, window: &Window) -> Option<bool> {
    let side = |window: &Window| {
        let looks_ahead = matches!(window.function, WindowFunction::Shift { offset: 1, .. });
        (window.row, window.filter.clone(), window.partition.clone(), window.order.clone(), looks_ahead)
    };
    let mut windows =
        tie_broken(cx.form, condition).into_iter().filter(|(_, other)| side(other) == side(window));
    windows.find_map(|(column, other)| outcome(cx, condition, &column, &other))
}

/// Whether `condition` is true in all the rows where `column` sees a peer, or in none.
fn outcome(cx: &mut Context<'_>, condition: &Scalar, column: &Scalar, window: &Window) -> Option<bool> {
    let mut each = |terms: &[Scalar], decisive: bool| {
        let outcomes: Vec<_> = terms.iter().map(|term| outcome(cx, term, column, window)).collect();
        let are_all_known = outcomes.iter().all(Option::is_some);
        if outcomes.contains(&Some(decisive)) { Some(decisive) } else { are_all_known.then_some(!decisive) }
    };
    match condition {
        _ if condition.can_fail() => None,
        Scalar::And(terms) => each(terms, false),
        Scalar::Or(terms) => each(terms, true),
        _ if let Some(inner) = as_is_true(condition) => outcome(cx, inner, column, window),
        Scalar::Not(inner) if as_is_true(inner).is_some() || matches!(**inner, Scalar::IsNull(_)) => {
            outcome(cx, inner, column, window).map(|is_true| !is_true)
        }
        Scalar::IsNull(of) => {
            let is_never_null = |term: &Scalar| {
                let term = if term == column { argument(window) } else { Some(term) };
                term.and_then(|term| range(cx, window, term)).is_some_and(|range| !range.is_nullable)
            };
            let terms = Linear::of(of)?.terms;
            (terms.contains_key(column) && terms.keys().all(is_never_null)).then_some(false)
        }
        _ => {
            let slacks = Linear::inequalities(condition)?;
            let outcomes: Vec<_> =
                slacks.into_iter().map(|slack| outcome_of_slack(cx, slack, column, window)).collect();
            if outcomes.contains(&Some(false)) {
                Some(false)
            } else {
                outcomes.into_iter().try_fold(true, |_, next| next)
            }
        }
    }
}

/// Likewise for the condition that `slack` is not negative.
fn outcome_of_slack(
    cx: &mut Context<'_>,
    mut slack: Linear,
    column: &Scalar,
    window: &Window,
) -> Option<bool> {
    let (date, factor) = (&window.order[0].value, slack.terms.remove(column)?);
    let mut seen = Linear::of(argument(window)?)?;
    if slack.terms.remove(date)? + factor * seen.terms.remove(date)? != 0 {
        return None;
    }
    // The peer's other columns have nothing to do with the row's own.
    let theirs = seen.terms.into_iter().map(|(term, by)| (term, by * factor));
    let constant = slack.constant + factor * seen.constant;
    let (mut least, mut most, mut is_nullable) = (constant, constant, false);
    for (term, by) in theirs.chain(slack.terms) {
        let Range { ends, is_nullable: can_be_null } = range(cx, window, &term)?;
        (least, most) = (least + (ends[0] * by).min(ends[1] * by), most + (ends[0] * by).max(ends[1] * by));
        is_nullable |= can_be_null;
    }
    // An extreme of all earlier rows can lie beyond the peer's value, but never fall short of it.
    let (can_rise, can_fall) = match &window.function {
        WindowFunction::Aggregate(..) if is_nullable => return None,
        WindowFunction::Aggregate(call, _) => {
            let rises = (call.function == AggregateFunction::Max) == (factor > 0);
            (rises, !rises)
        }
        _ => (false, false),
    };
    if most < 0 && !can_rise {
        Some(false)
    } else {
        (least >= 0 && !can_fall && !is_nullable).then_some(true)
    }
}

struct Range {
    ends: [i128; 2],
    is_nullable: bool,
}

/// The range of a term in the window's rows.
fn range(cx: &mut Context<'_>, window: &Window, term: &Scalar) -> Option<Range> {
    if !cx.form.reads_only(term, window.row) || !tie_broken(cx.form, term).is_empty() {
        return None;
    }
    let domain = cx.domain(window.row, &window.filter, term).ok()?;
    Some(Range { ends: domain.bounds?.into(), is_nullable: domain.is_nullable })
}
