//! The first source from a day that each target names for itself, such as the first visit after a discharge.

use trefoil_operators::dated::Interval;
use trefoil_sql::{Arithmetic, Comparison, Function, Scalar};

use super::{Because, Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::{Form, Kind};
use crate::timeline::logical::linear::{Linear, days_of};
use crate::timeline::logical::lookup::{Lookup, ValueRange};
use crate::timeline::logical::scalars::{guarded, is_true, not_null};

/// Only so many other folds are looked at for one that would share the first source.
const MAX_OTHER_FOLDS: usize = 64;

/// `Min(s.date: t.date + t.n <= s.date <= t.end)` is the date of the first source from day `t.n` on, if that is by `t.end`.
/// An operator finds that source if `t.n` is at least 1, and the target's own day is a plain window.
///
/// One band costs less than that operator. So a test for a source takes it only beside another fold that begins on the same day.
pub struct FirstFromADay;

impl Rule for FirstFromADay {
    fn name(&self) -> &'static str {
        "first source from a day"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let range = Range::of(cx.form, lookup).ok_or(OtherShape)?;
        if lookup.kind == Kind::Exists && !has_company(cx.form, lookup, &range) {
            return Err(OtherShape);
        }
        let (theirs, own) = lookup.dates(cx.form).ok_or(OtherShape)?;
        let at_least =
            |days: Scalar, least: i128| Scalar::Call(Function::Greatest, vec![days, Scalar::integer(least)]);
        let mut start = range.start.to_scalar();
        start = lookup.days.low.into_iter().fold(start, at_least);
        let (least, _) = cx.domain(lookup.target, &[], &start)?.bounds.ok_or(OtherShape)?;
        if least < 0 {
            return Err(Because("the range can begin before the row's own day"));
        }

        let form = &mut *cx.form;
        let sources = Lookup {
            own: form.conjuncts([&lookup.own[..], &[not_null(theirs.clone())]].concat()),
            ..lookup.clone()
        };
        let days = if least == 0 { at_least(start.clone(), 1) } else { start.clone() };
        let is_late_enough =
            theirs.clone().arithmetic(Arithmetic::Subtract, own.clone()).compare(Comparison::Ge, days);
        let later = sources.select(form, Interval::ALL, &[is_late_enough]);
        let mut first = form.define_fold(later, Kind::First, theirs);
        if least == 0 {
            let today = sources.select(form, Interval::TODAY, &[]);
            let is_today =
                [form.exists(today), vec![start.compare(Comparison::Eq, Scalar::integer(0))]].concat();
            first = Scalar::all(is_today).choose(own.clone(), first);
        }
        let last_day = lookup.days.high.map(|constant| Linear { constant, terms: [(own, 1)].into() });
        let ends = range.ends.iter().chain(&last_day);
        let is_in_time = ends.map(|end| days_of(first.clone()).compare(Comparison::Le, end.to_scalar()));
        let tests = Vec::from_iter(range.start.is_present().into_iter().chain(is_in_time));
        Ok(match lookup.kind {
            Kind::Exists => is_true(Scalar::all(tests.into_iter().chain([not_null(first)]))),
            _ => guarded(tests, first),
        })
    }
}

/// The sources of a lookup by their dates: from so many days after the target's own, up to each of some days.
pub struct Range {
    pub start: Linear,
    pub ends: Vec<Linear>,
}

impl Range {
    /// If the residual predicates say no more, and the first of those sources decides the lookup.
    pub fn of(form: &mut Form, lookup: &Lookup) -> Option<Range> {
        let (theirs, own) = lookup.dates(form)?;
        let is_decided = match lookup.kind {
            Kind::Exists => true,
            Kind::Min | Kind::First => lookup.argument == theirs,
            _ => false,
        };
        let ValueRange { value, lows, highs } =
            ValueRange::of(form, lookup, &lookup.residual).filter(|_| is_decided)?;
        let [mut start] = <[Linear; 1]>::try_from(lows).ok()?;
        (value.as_shifted() == Some((&theirs, 0)) && start.terms.remove(&own) == Some(1))
            .then_some(Range { start, ends: highs })
    }
}

/// Whether the folds over the same sources that begin on the same day have two different ends, or another asks for the date.
fn has_company(form: &mut Form, lookup: &Lookup, range: &Range) -> bool {
    let sources = |form: &mut Form, it: &Lookup| {
        let member = form.range(it.source).member.clone();
        let own = it.own.iter().filter(|term| form.reads(term, it.source)).cloned();
        let terms = Scalar::all(own.chain([member]));
        let mut terms = form.signature_at(it.source, &terms).into_conjuncts();
        terms.sort();
        terms
    };
    let (own, others) =
        (sources(form, lookup), Vec::from_iter(form.folds_at(lookup.target).take(MAX_OTHER_FOLDS).cloned()));
    // A test with no end has a cheaper way too, and so is no company.
    let mut bands = Vec::from_iter(Some(range.ends.clone()).filter(|ends| !ends.is_empty()));
    others.iter().any(|fold| {
        let Some(source) = fold.select.only_row() else { return false };
        let other = Lookup::new(form, fold, source, lookup.target);
        let Some(Range { ends, .. }) = Range::of(form, &other).filter(|it| it.start == range.start) else {
            return false;
        };
        let is_new = fold.kind != Kind::Exists || !ends.is_empty() && !bands.contains(&ends);
        is_new && sources(form, &other) == own && {
            bands.push(ends);
            fold.kind != Kind::Exists || bands.len() > 1
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "(SELECT MIN(s.d) FROM s WHERE s.k = t.k AND s.d BETWEEN t.d + t.n + 1 AND t.d + t.n + 30)";
        insta::assert_snapshot!(before_and_after(&FirstFromADay, sql), @r"
        Min(s2.date of s2: s2.date >= ((t1.date + t1.n) + 1) AND s2.date <= ((t1.date + t1.n) + 30))
        = CASE WHEN (NOT t1.n IS NULL AND (First(s2.date of s2: (s2.date - t1.date) >= (1 + t1.n)) - 1970-01-01) <= ((30 + (t1.date - 1970-01-01)) + t1.n)) THEN First(s2.date of s2: (s2.date - t1.date) >= (1 + t1.n)) ELSE NULL END
        ");
    }
}
