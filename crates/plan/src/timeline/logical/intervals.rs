//! Rows that each hold a stretch of another row's values: a supply and the days that it covers, or a diagnosis and the
//! admissions of the year after it.

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, Bound, Comparison, Frame, FrameUnit, Function, Scalar,
    WindowFunction,
};

use super::form::{Form, Ordering, Row, Select};
use super::linear::Linear;

/// `start <= point <= end`, where the ends read only a source, and the point does not read it.
pub struct Stretch {
    pub start: Linear,
    pub end: Linear,
    pub point: Linear,
}

impl Stretch {
    /// The `predicates` between `source` and other rows, if they say no more than that.
    pub fn of(form: &Form, source: Row, predicates: &[Scalar]) -> Option<Stretch> {
        let slacks = predicates.iter().map(|term| Linear::inequalities(term).filter(|_| !term.can_fail()));
        let slacks = slacks.collect::<Option<Vec<_>>>()?.concat();
        let is_other = |term: &Scalar| !form.reads_only(term, source);
        let (mut point, _) = slacks.first()?.split(is_other);
        if point.terms.keys().any(|term| form.reads(term, source)) {
            return None;
        }
        if *point.terms.iter().min_by_key(|(term, _)| form.date_of(term).is_none())?.1 < 0 {
            point = point.negated();
        }
        let (mut starts, mut ends) = (Vec::<Linear>::new(), Vec::<Linear>::new());
        for slack in slacks {
            match slack.split(is_other) {
                (own, rest) if own == point => starts.push(rest.negated()),
                (own, rest) if own == point.negated() => ends.push(rest),
                _ => return None,
            }
        }
        let ([start], [end]) = (<[Linear; 1]>::try_from(starts).ok()?, <[Linear; 1]>::try_from(ends).ok()?);
        Some(Stretch { start, end, point })
    }
}

/// One of the rows `row` that pass `filter` for each combination of `values`, if all that the filter says of other rows
/// is that a stretch which begins by the row's date holds them.
///
/// The first row whose stretch holds the point is the one that no earlier row's reaches. So each stretch is cut to begin
/// after all earlier ones, which a running maximum tells, and then no two overlap.
pub fn first_that_holds(form: &mut Form, row: Row, filter: &[Scalar], values: &[Scalar]) -> Option<Select> {
    let (own, between): (Vec<_>, Vec<_>) =
        filter.iter().cloned().partition(|term| form.reads_only(term, row));
    let Stretch { start, end, point } = Stretch::of(form, row, &between)?;
    let date =
        start.as_shifted().map(|(term, _)| term.clone()).filter(|term| form.date_of(term) == Some(row))?;
    if !values.iter().all(|value| form.reads_only(value, row)) {
        return None;
    }
    let own = form.conjuncts([own, start.is_present(), end.is_present()].concat());
    let (start, end, point) = (start.to_scalar(), end.to_scalar(), point.to_scalar());
    let earlier = Frame { unit: FrameUnit::Rows, start: Bound::Unbounded, end: Bound::Offset(-1) };
    let latest_end = WindowFunction::Aggregate(Aggregate::new(AggregateFunction::Max, end.clone()), earlier);
    let order = vec![Ordering { value: date, descending: false, nulls_first: false }];
    let reached = form.window(row, &own, values.to_vec(), order, latest_end);
    let start = Scalar::Call(
        Function::Greatest,
        vec![start, reached.arithmetic(Arithmetic::Add, Scalar::integer(1))],
    );
    // As one column, it is no bound on a `GREATEST` that a rule would take apart again.
    let start: Scalar = form.name(row, start).into();
    Some(
        Select::of(row, own)
            .and([start.compare(Comparison::Le, point.clone()), point.compare(Comparison::Le, end)]),
    )
}
