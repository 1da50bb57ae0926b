//! The sources from the day of the nearest row of some kind on, such as a visit after the next fill.

use trefoil_operators::dated::Interval;
use trefoil_sql::{Function, Scalar};

use super::walk::Walk;
use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::{Form, Kind};
use crate::timeline::logical::linear::{difference, difference_in};
use crate::timeline::logical::lookup::{Lookup, as_nearest_day};
use crate::timeline::logical::scalars::{guarded, not_null};

/// `Min(s.date: s.date >= Min(r.date: r near t)) = First(Min(s.date: s.date >= r.date) of r: r near t)`. The nearest row
/// looks for its own first source, and passes on what it saw. That source also decides whether there is any up to a later
/// day. Likewise backward.
pub struct BeyondNearest;

impl Rule for BeyondNearest {
    fn name(&self) -> &'static str {
        "beyond the nearest"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let form = &mut *cx.form;
        let (date, own) = lookup.dates(form).ok_or(OtherShape)?;
        let (day, nearest, from_day) = bounding_day(form, lookup, &date).ok_or(OtherShape)?;
        let kind = match lookup.kind {
            Kind::Exists if from_day.low.is_some() => Kind::Min,
            Kind::Exists => Kind::Max,
            Kind::Min | Kind::Max if lookup.argument == date => lookup.kind,
            _ => return Err(OtherShape),
        };
        let walk = |kind, days| if kind == Kind::Min { Walk::forward(days) } else { Walk::backward(days) };
        let (to_day, from_day, from_target) =
            (walk(nearest.kind, nearest.days), walk(kind, from_day), walk(kind, lookup.days));
        if from_day.onward == Interval::ALL || lookup.own.iter().any(Scalar::can_fail) {
            return Err(OtherShape);
        }
        let mut first_from = |target, days| {
            let sources = Lookup { target, ..lookup.clone() }.select(form, days, &[]);
            form.define_fold(sources, kind, date.clone())
        };
        let seen = first_from(nearest.source, from_day.onward);
        let of_target =
            (from_target.onward != Interval::ALL).then(|| first_from(lookup.target, from_target.onward));
        let onward =
            nearest.select(form, to_day.onward, &nearest.residual).and([not_null(nearest.argument.clone())]);
        let seen = form.define_fold(onward, to_day.first, seen);

        // The first source beyond two days is the later of their first sources.
        let mut tests = Vec::from_iter([&day, &seen].into_iter().chain(&of_target).cloned().map(not_null));
        let later = if kind == Kind::Min { Function::Greatest } else { Function::Least };
        let first = of_target.map_or(seen.clone(), |other| Scalar::Call(later, vec![seen, other]));
        tests.extend(
            [difference_in(from_day.end, &first, &day), difference_in(from_target.end, &first, &own)]
                .concat(),
        );
        Ok(if lookup.kind == Kind::Exists { Scalar::all(tests) } else { guarded(tests, first) })
    }
}

/// If the predicates only bound the source's `date` by the day of the target's nearest row of some kind: that day, the
/// lookup of that row, and the days from it to a source.
fn bounding_day(form: &mut Form, lookup: &Lookup, date: &Scalar) -> Option<(Scalar, Lookup, Interval)> {
    let day =
        lookup.residual.first()?.columns().into_iter().map(Scalar::from).find(|column| column != date)?;
    let days = lookup
        .residual
        .iter()
        .try_fold(Interval::ALL, |days, term| Some(days.and(difference(term, date, &day)?)))?;
    let fold =
        as_nearest_day(form, &day, lookup.source).filter(|_| form.free(&day) == [lookup.target].into())?;
    let row = fold.select.only_row().filter(|&row| !form.is_of_any_key(row))?;
    Some((day, Lookup::new(form, &fold, row, lookup.target), days))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after_in;

    #[test]
    fn rewrites() {
        let from = "(SELECT *, (SELECT MIN(s.d) FROM s WHERE s.k = t.k AND s.d >= t.d) AS day FROM t) t";
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND s.d > t.day AND s.d <= t.d + 90)";
        insta::assert_snapshot!(before_and_after_in(from, &BeyondNearest, sql), @r"
        Exists(s3: s3.date > Min(s2.date of s2: s2.date >= t1.date) AND s3.date <= (t1.date + 90))
        = (NOT Min(s2.date of s2: s2.date >= t1.date) IS NULL AND NOT First(Min(s3.date of s3: (s3.date - s2.date) >= 1) of s2: (s2.date - t1.date) >= 0 AND NOT s2.date IS NULL) IS NULL AND (First(Min(s3.date of s3: (s3.date - s2.date) >= 1) of s2: (s2.date - t1.date) >= 0 AND NOT s2.date IS NULL) - t1.date) <= 90)
        ");
    }
}
