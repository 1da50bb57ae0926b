//! A value of the source that must lie in a band of fixed width, which the target places.

use trefoil_operators::dated::{Bounds, Interval};
use trefoil_sql::{Comparison, Scalar, Type};

use super::{Because, Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::{Band, Definition, Form, Kind, Row};
use crate::timeline::logical::linear::{Linear, days_of, difference_in};
use crate::timeline::logical::lookup::{Equality, Lookup, ValueRange, terms_of};
use crate::timeline::logical::scalars::{is_true, not_null, rises_with};

/// So many offsets may reach the target's own day. Each is a plain window of its own.
const MAX_EARLY: i128 = 16;
/// An equality is made part of the band if that makes no more numbers than this.
const MAX_STRETCHED: i128 = 1 << 24;

/// `Exists(s: 0 <= f(s) - g(t) < width)` is the operator `AnyInBand`. It covers the days after a discharge, the days
/// after any earlier discharge, and an age at a visit, however many years of birth a key has.
///
/// Where `f` and `g` are dates with offsets, most offsets put the source on one side of the target, and need one scan.
/// The few others are plain windows.
pub enum ValueInBand {
    InTimeline,
    /// Beside equalities, by which the rows are sorted.
    AmongMatches,
}

impl Rule for ValueInBand {
    fn name(&self) -> &'static str {
        "value in a band"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let (matching, others) = match self {
            ValueInBand::InTimeline => (Vec::new(), lookup.residual.clone()),
            ValueInBand::AmongMatches => lookup.equalities(cx.form),
        };
        let lookup = &Lookup { residual: others, ..lookup.clone() };
        let test = Test { matching, ..Test::of(cx.form, lookup).ok_or(OtherShape)? };
        if test.width <= 0 {
            return cx.fold_over(lookup, Vec::new());
        }
        if lookup.kind != Kind::Exists {
            return Err(Because("a band that varies from row to row has a rule only under EXISTS"));
        }
        let Some((theirs, own)) = test.offsets(cx.form, lookup) else { return among_all(cx, lookup, &test) };
        let (first, last) = cx.domain(lookup.source, &lookup.own, &theirs)?.bounds.ok_or(OtherShape)?;
        let (least, most) = cx.domain(lookup.target, &[], &own)?.bounds.ok_or(OtherShape)?;
        let offsets = Offsets { theirs, own, source: (first, last), target: (least, most) };
        if let Some(value) =
            after_target(cx, lookup, &test, &offsets).or_else(|| before_target(cx, lookup, &test, &offsets))
        {
            return Ok(value);
        }
        if lookup.days.and(offsets.days(test.width)) != offsets.days(test.width) {
            return Err(Because("the band is cut short by a second window of days"));
        }
        Ok(test.operator(cx.form, lookup, offsets.bounds(test.width), offsets.days(test.width)))
    }
}

/// `low <= value < low + width`, and perhaps that a value of the source differs from one of the target.
#[derive(Clone)]
struct Test {
    value: Linear,
    low: Linear,
    width: i128,
    differs: Option<[Scalar; 2]>,
    /// Likewise two values that must be equal, and become part of the band.
    equal: Option<[Scalar; 2]>,
    /// Equalities that take a sort.
    matching: Vec<Equality>,
}

/// The test's `value` and `low`, less their rows' dates, and the ranges of those.
struct Offsets {
    theirs: Scalar,
    own: Scalar,
    source: (i128, i128),
    target: (i128, i128),
}

impl Offsets {
    /// The days from a target to a source that passes.
    fn days(&self, width: i128) -> Interval {
        Interval {
            low: Some(self.target.0 - self.source.1),
            high: Some(self.target.1 + width - 1 - self.source.0),
        }
    }

    fn bounds(&self, width: i128) -> Bounds {
        Bounds::NearDate(self.source.0.min(self.target.0 - 1), self.source.1.max(self.target.1 + width - 1))
    }
}

impl Test {
    /// The lookup's predicates, if they say no more than that.
    fn of(form: &Form, lookup: &Lookup) -> Option<Test> {
        let mut rest = lookup.residual.clone();
        let mut take = |how: Comparison, is_wanted: bool| {
            let sides = |(place, term)| Some((place, lookup.sides(form, how, term)?));
            let (place, sides) = rest.iter().enumerate().find_map(sides).filter(|_| is_wanted)?;
            rest.remove(place);
            Some(sides)
        };
        let differs = take(Comparison::Ne, true);
        let equal = take(Comparison::Eq, lookup.residual.len() > 1 + usize::from(differs.is_some()));
        let ValueRange { value, lows, highs } = ValueRange::of(form, lookup, &rest)?;
        let ([low], [high]) = (&lows[..], &highs[..]) else { return None };
        let width = high.constant - low.constant + 1;
        (low.terms == high.terms).then(|| Test {
            value,
            low: low.clone(),
            width,
            differs,
            equal,
            matching: Vec::new(),
        })
    }

    /// If the two sides are their rows' dates plus something, that.
    fn offsets(&self, form: &mut Form, lookup: &Lookup) -> Option<(Scalar, Scalar)> {
        let (theirs, own) = lookup.dates(form)?;
        let (mut value, mut low) = (self.value.clone(), self.low.clone());
        let has_dates = (value.terms.remove(&theirs), low.terms.remove(&own)) == (Some(1), Some(1))
            && self.equal.is_none();
        has_dates.then(|| (value.to_scalar(), low.to_scalar()))
    }

    /// The test as one column, for a lookup whose own window makes no difference.
    fn operator(&self, form: &mut Form, lookup: &Lookup, bounds: Bounds, days: Interval) -> Scalar {
        let (value, is_ordered) = match self.value.as_shifted() {
            Some((term, 0)) => (days_of(term.clone()), form.date_of(rises_with(term)).is_some()),
            _ => (self.value.to_scalar(), false),
        };
        let (low, differs) = (self.low.to_scalar(), self.differs.clone());
        let [theirs, own] =
            [0, 1].map(|side| differs.iter().map(|sides| not_null(sides[side].clone())).collect::<Vec<_>>());
        let can_match = Vec::from_iter(self.matching.iter().filter_map(Equality::precondition));
        let filter =
            form.conjuncts([&lookup.own[..], &self.value.is_present(), &theirs, &can_match].concat());
        let equal = self.matching.iter().map(Equality::sides).collect();
        let (row, source, width) = (lookup.target, lookup.source, self.width.unsigned_abs());
        let band = Band { row, source, filter, value, low, width, bounds, days, is_ordered, differs, equal };
        let found = form.define(Definition::AnyInBand(Box::new(band)), Type::Boolean);
        Scalar::all(form.conjuncts([self.low.is_present(), own].concat()).into_iter().chain([found]))
    }

    /// Whether a source lies in the band that begins so many days from the target's date.
    fn plain_window(&self, cx: &mut Context<'_>, lookup: &Lookup, start: i128, condition: Scalar) -> Scalar {
        let window = lookup.days.and(Interval { low: Some(start), high: Some(start + self.width - 1) });
        let differs =
            self.differs.iter().map(|[theirs, own]| theirs.clone().compare(Comparison::Ne, own.clone()));
        let select = lookup.select(cx.form, window, &Vec::from_iter(differs.chain(terms_of(&self.matching))));
        cx.exists(select.and([condition]))
    }
}

/// A band of values that are not near the rows' dates. Its sources may lie anywhere in the key.
fn among_all(cx: &mut Context<'_>, lookup: &Lookup, test: &Test) -> Result<Scalar, NotApplicable> {
    if lookup.days != Interval::ALL {
        return Err(OtherShape);
    }
    let values = bounds_of(cx, lookup.source, &lookup.own, &test.value)?;
    let lows = bounds_of(cx, lookup.target, &[], &test.low)?;
    let covered = (lows.0, lows.1 + test.width - 1);
    let (mut lookup, mut test, mut bounds) = (lookup.clone(), test.clone(), values);
    // Values that no band covers need no buckets. Unless they are most, it pays more to share a table among bands.
    if test.equal.is_some() || 4 * (covered.1 - covered.0) < values.1 - values.0 {
        bounds = covered;
        let within = Interval { low: Some(covered.0), high: Some(covered.1) };
        lookup.own.extend(difference_in(within, &test.value.to_scalar(), &Scalar::integer(0)));
    }
    // Each value of an equality gets a stretch of numbers of its own.
    if let Some([theirs, own]) = test.equal.take() {
        let (least, most) = cx.domain(lookup.source, &lookup.own, &theirs)?.bounds.ok_or(OtherShape)?;
        let stretch = covered.1 - covered.0 + 1;
        if theirs.ty() != Type::Integer || (most - least).saturating_mul(stretch) > MAX_STRETCHED {
            return Err(Because("the two rows must also be equal in a column with many values"));
        }
        *test.value.terms.entry(theirs).or_default() += stretch;
        *test.low.terms.entry(own).or_default() += stretch;
        bounds = (covered.0 + least * stretch, covered.1 + most * stretch);
    }
    Ok(test.operator(cx.form, &lookup, Bounds::Fixed(bounds.0, bounds.1), Interval::ALL))
}

/// The least and the greatest value of a sum, at the rows `row` that pass `filter`.
fn bounds_of(
    cx: &mut Context<'_>,
    row: Row,
    filter: &[Scalar],
    sum: &Linear,
) -> Result<(i128, i128), NotApplicable> {
    let mut bounds = (sum.constant, sum.constant);
    for (term, &factor) in &sum.terms {
        let (least, most) = cx.domain(row, filter, term)?.bounds.ok_or(OtherShape)?;
        bounds =
            (bounds.0 + (least * factor).min(most * factor), bounds.1 + (least * factor).max(most * factor));
    }
    Ok(bounds)
}

/// If only the target has an offset, and all but a few put its band after its own day.
fn after_target(cx: &mut Context<'_>, lookup: &Lookup, test: &Test, offsets: &Offsets) -> Option<Scalar> {
    let ((least, most), first_plain) = (offsets.target, lookup.days.low.unwrap_or(1).max(1));
    let is_cut = lookup.days.high.is_some_and(|high| high < most + test.width - 1);
    if test.value.terms.len() > 1 || first_plain - least > MAX_EARLY || is_cut {
        return None;
    }
    let is_at = |how, day| offsets.own.clone().compare(how, Scalar::integer(day));
    let mut found: Vec<Scalar> = (least..first_plain.min(most + 1))
        .map(|day| test.plain_window(cx, lookup, day, is_at(Comparison::Eq, day)))
        .collect();
    if most >= first_plain {
        let any = test.operator(cx.form, lookup, Bounds::NearDate(0, most + test.width - 1), Interval::AFTER);
        found.push(Scalar::all([is_at(Comparison::Ge, first_plain), any]));
    }
    Some(is_true(Scalar::any(found)))
}

/// If only the source has an offset, and all but a few can only reach targets of later days.
fn before_target(cx: &mut Context<'_>, lookup: &Lookup, test: &Test, offsets: &Offsets) -> Option<Scalar> {
    let ((least, most), start) = (offsets.source, test.low.constant);
    let first_plain = start + test.width - 1 - lookup.days.high.unwrap_or(-1).min(-1);
    let is_cut = lookup.days.low.is_some_and(|low| low > start - most);
    if test.low.terms.len() > 1 || first_plain - least > MAX_EARLY || is_cut {
        return None;
    }
    let is_at = |how, days| offsets.theirs.clone().compare(how, Scalar::integer(days));
    let mut found: Vec<Scalar> = (least..first_plain.min(most + 1))
        .map(|days| test.plain_window(cx, lookup, start - days, is_at(Comparison::Eq, days)))
        .collect();
    if most >= first_plain {
        let plain = Lookup {
            own: [&lookup.own[..], &[is_at(Comparison::Ge, first_plain)]].concat(),
            ..lookup.clone()
        };
        found.push(test.operator(cx.form, &plain, offsets.bounds(test.width), Interval::BEFORE));
    }
    Some(is_true(Scalar::any(found)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites_the_days_after_a_discharge() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND s.d BETWEEN t.d + t.n AND t.d + t.n + 30)";
        insta::assert_snapshot!(before_and_after(&ValueInBand::InTimeline, sql), @r"
        Exists(s2: s2.date >= (t1.date + t1.n) AND s2.date <= ((t1.date + t1.n) + 30))
        = CASE WHEN (((0 + t1.n) = 0 AND Exists(s2: (s2.date - t1.date) >= 0 AND (s2.date - t1.date) <= 30)) OR ((0 + t1.n) >= 1 AND AnyInBand((s2.date - 1970-01-01) in 31 values from ((0 + (t1.date - 1970-01-01)) + t1.n)))) THEN true ELSE false END
        ");
    }

    #[test]
    fn rewrites_an_age_at_a_visit() {
        let sql =
            "EXISTS (SELECT 1 FROM p WHERE p.k = t.k AND EXTRACT(YEAR FROM t.d) - p.born BETWEEN 18 AND 64)";
        insta::assert_snapshot!(before_and_after(&ValueInBand::InTimeline, sql), @r"
        Exists(p2: (Extract(Year)(t1.date) - p2.born) >= 18 AND (Extract(Year)(t1.date) - p2.born) <= 64)
        = AnyInBand(p2.born in 47 values from (-64 + Extract(Year)(t1.date)))
        ");
    }
}
