//! Conditions that bound a value of a fold's source from one side, so that its extreme decides them.

use trefoil_sql::{Arithmetic, Comparison, Scalar};

use super::form::{Form, Kind, Row, Rows, Select};
use super::linear::Linear;
use super::scalars::{is_true, replaced, rises_with};

/// A test for a row that two other rows bound, such as a fill between two visits. No scan has both of those at hand.
///
/// `Exists(s: p(s, a) AND s.x <= b.y) = Min(s.x: p(s, a)) <= b.y`. That extreme is a value of `a` alone, so only a
/// comparison between the two rows is left.
pub fn between_two_rows(form: &mut Form, select: &Select) -> Option<Scalar> {
    let (source, read) = (select.only_row()?, form.free_in(&select.filter));
    let others = Vec::from_iter(&read - &Rows::from([source]));
    if others.len() != 2
        || read.iter().any(|&row| form.is_of_any_key(row))
        || select.filter.iter().any(Scalar::can_fail)
    {
        return None;
    }
    let by_bounds_of = |[row, other]: [Row; 2]| {
        let (bounds, rest): (Vec<_>, Vec<_>) =
            select.filter.iter().cloned().partition(|term| form.reads(term, row));
        let each =
            bounds.iter().map(|term| deciding(form, source, term).filter(|_| !form.reads(term, other)));
        let each = each.collect::<Option<Vec<_>>>()?;
        each.iter().all(|it| *it == each[0]).then(|| (each[0].clone(), bounds, rest))
    };
    // The nearest date is cheaper to find than any other extreme.
    let ways = [[others[1], others[0]], [others[0], others[1]]].into_iter().filter_map(by_bounds_of);
    let ((value, kind), bounds, rest) = ways.min_by_key(|((value, _), ..)| form.date_of(value).is_none())?;
    let best = form.fold(Select::of(source, rest), kind, value.clone());
    Some(is_true(Scalar::all(bounds.iter().map(|term| tested_at(form, source, term, &value, &best)))))
}

/// The one value of `source` that `condition` reads, and whether its greatest or least is the likeliest to pass.
pub fn deciding(form: &Form, source: Row, condition: &Scalar) -> Option<(Scalar, Kind)> {
    let is_theirs = |value: &Scalar| form.reads(value, source);
    let (value, is_rising) = match (Linear::inequalities(condition).as_deref(), condition) {
        (Some([slack]), _) => {
            let (theirs, _) = slack.split(is_theirs);
            match theirs.terms.iter().collect::<Vec<_>>()[..] {
                [(term, &coefficient)] if coefficient != 0 => (rises_with(term).clone(), coefficient > 0),
                [] | [_] => return None,
                _ => (theirs.to_scalar(), true),
            }
        }
        (None, Scalar::Compare(how, a, b)) if is_theirs(a) != is_theirs(b) => {
            let is_greater = match how {
                Comparison::Gt | Comparison::Ge => true,
                Comparison::Lt | Comparison::Le => false,
                _ => return None,
            };
            (rises_with(if is_theirs(a) { a } else { b }).clone(), is_greater == is_theirs(a))
        }
        _ => return None,
    };
    form.reads_only(&value, source).then_some((value, if is_rising { Kind::Max } else { Kind::Min }))
}

/// Such a `condition`, of a source whose [`deciding`] `value` is `best`.
pub fn tested_at(form: &Form, source: Row, condition: &Scalar, value: &Scalar, best: &Scalar) -> Scalar {
    let is_theirs = |term: &Scalar| form.reads(term, source);
    match Linear::inequalities(condition).as_deref() {
        Some([slack]) if slack.split(is_theirs).0.terms.len() > 1 => {
            let sum = slack.split(is_theirs).1.to_scalar().arithmetic(Arithmetic::Add, best.clone());
            sum.compare(Comparison::Ge, Scalar::integer(0))
        }
        _ => replaced(condition.clone(), value, best),
    }
}
