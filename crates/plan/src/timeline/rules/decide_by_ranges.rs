//! Drops the predicates that the window of days and the columns' ranges decide.

use trefoil_operators::Steps;
use trefoil_sql::{Arithmetic, Comparison, Constant, Scalar};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::{not_null, replaced};

/// `s.date - t.date + e >= 0` is true, or false, if it is so at both ends of the window and of the range of `e`.
/// A stay that began on an earlier day began before this one ends.
pub struct DecideByRanges;

impl Rule for DecideByRanges {
    fn name(&self) -> &'static str {
        "decide by ranges"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let simplest = |term: &Scalar| decided(cx, lookup, term).unwrap_or(vec![term.clone()]);
        let residual: Vec<Scalar> = lookup.residual.iter().flat_map(simplest).collect();
        if residual == lookup.residual {
            return Err(OtherShape);
        }
        let select = lookup.select(cx.form, lookup.days, &residual);
        cx.fold_over(lookup, vec![select])
    }
}

/// Conditions without the two dates that say what `term` does within the lookup's window.
pub fn decided(cx: &mut Context<'_>, lookup: &Lookup, term: &Scalar) -> Option<Vec<Scalar>> {
    let [mut slack] = <[Linear; 1]>::try_from(Linear::inequalities(term)?).ok()?;
    let (theirs, own) = lookup.dates(cx.form)?;
    if !slack.terms.contains_key(&theirs) {
        return by_calendar(cx, lookup, &slack, [&theirs, &own])
            .map(|holds| Vec::from_iter((!holds).then_some(Scalar::FALSE)));
    }
    let days = match (slack.terms.remove(&theirs)?, slack.terms.remove(&own)?) {
        (1, -1) => lookup.days,
        (-1, 1) => lookup.days.negated(),
        _ => return None,
    };
    if let Some(day) = days.low.filter(|&low| days.high == Some(low)) {
        return Some(vec![slack.to_scalar().compare(Comparison::Ge, Scalar::integer(-day))]);
    }
    let (mut least, mut most) = (slack.constant, slack.constant);
    for (term, &coefficient) in &slack.terms {
        let row = [lookup.source, lookup.target].into_iter().find(|&row| cx.form.reads_only(term, row))?;
        if term.can_fail() {
            return None;
        }
        let (low, high) = cx.domain(row, &[], term).ok()?.bounds?;
        let ends = [low * coefficient, high * coefficient];
        (least, most) = (least + ends[0].min(ends[1]), most + ends[0].max(ends[1]));
    }
    if days.high.is_some_and(|high| high + most < 0) {
        return Some(vec![Scalar::FALSE]);
    }
    days.low.is_some_and(|low| low + least >= 0).then(|| slack.terms.into_keys().map(not_null).collect())
}

/// Whether a `slack` that is made of the two dates alone, as a difference of months is, is at least zero all through the window,
/// or nowhere in it. The source's part must never fall or never rise, and is then tried at the window's end on every day.
fn by_calendar(
    cx: &mut Context<'_>,
    lookup: &Lookup,
    slack: &Linear,
    [theirs, own]: [&Scalar; 2],
) -> Option<bool> {
    let (of_source, of_target) = slack.split(|term| cx.form.reads(term, lookup.source));
    let [of_source, of_target] = [of_source, of_target].map(|sum| sum.to_scalar());
    let [source_date, date] = [theirs.as_column()?, own.as_column()?];
    let is_of_dates = of_source.columns() == [source_date].into() && of_target.columns() == [date].into();
    let [low, high] = [lookup.days.low, lookup.days.high].map(|end| end.filter(|days| days.abs() <= 1));
    if !is_of_dates || low.or(high).is_none() || of_source.can_fail() || of_target.can_fail() {
        return None;
    }
    let (first, last) = cx.domain(lookup.target, &[], own).ok()?.bounds?;
    let Steps { runs, .. } = Steps::of(&of_source, source_date, (first - 1, last + 1), usize::MAX - 1)?;
    let values =
        runs.iter().map(|(_, value)| if let Constant::Number(number) = value { Some(*number) } else { None });
    let values = values.collect::<Option<Vec<_>>>()?;
    let [least, most] = match values.is_sorted() {
        true => [low, high],
        false => values.iter().rev().is_sorted().then_some([high, low])?,
    };
    let is_always = |end: Option<i128>, how: Comparison| {
        let at_end = replaced(
            of_source.clone(),
            theirs,
            &own.clone().arithmetic(Arithmetic::Add, Scalar::integer(end?)),
        );
        let test = at_end.arithmetic(Arithmetic::Add, of_target.clone()).compare(how, Scalar::integer(0));
        Some(Steps::of(&test, date, (first, last), 1)?.runs[0].1 == Constant::Number(1))
    };
    [(least, Comparison::Ge, true), (most, Comparison::Lt, false)]
        .into_iter()
        .find_map(|(end, how, holds)| is_always(end, how)?.then_some(holds))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND s.d < t.d AND s.d < t.d + t.n)";
        insta::assert_snapshot!(before_and_after(&DecideByRanges, sql), @r"
        Exists(s2: s2.date < t1.date AND s2.date < (t1.date + t1.n))
        = Exists(s2: (s2.date - t1.date) <= -1)
        ");
    }
}
