//! Folds over a window that only the sources nearest to one of its ends can decide.

use trefoil_operators::dated::MAX_STEPS;
use trefoil_sql::Scalar;

use super::walk::Walk;
use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::{guarded, not_null};

/// `Min(s.date: a <= s.date - t.date <= b)` is the date of the first source from day `a` on, if that is by day
/// `b`. There are `n` sources in the window if the `n`th from day `a` on is by day `b`.
pub struct NearestInWindow;

impl Rule for NearestInWindow {
    fn name(&self) -> &'static str {
        "nearest in the window"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let form = &mut *cx.form;
        let date = form.date(lookup.source).ok_or(OtherShape)?;
        let (equalities, others) = lookup.equalities(form);
        if !others.is_empty() {
            return Err(OtherShape);
        }
        let is_closed = lookup.days.low.zip(lookup.days.high).is_some_and(|(low, high)| low < high);
        let walk = match lookup.kind {
            Kind::Min if lookup.argument == date => Walk::forward(lookup.days),
            Kind::Max if lookup.argument == date => Walk::backward(lookup.days),
            // The scan itself steps through such a window, with fewer bits.
            Kind::CountTo(_) if lookup.days.is_adjacent() => return Err(OtherShape),
            Kind::CountTo(..=MAX_STEPS) if is_closed && lookup.argument == Scalar::integer(1) => {
                Walk::through(lookup.days)
            }
            _ => return Err(OtherShape),
        };
        let mut lookup = lookup.clone();
        lookup.own.extend(form.conjuncts([not_null(date.clone())]));
        let onward = lookup.select(form, walk.onward, &lookup.residual);
        let partition: Vec<Scalar> = equalities.into_iter().map(|equality| equality.theirs).collect();
        let Kind::CountTo(cap) = lookup.kind else {
            let first = form.define_fold(onward.clone(), walk.first, date.clone());
            return Ok(guarded(walk.reaches(form, lookup.target, onward, date), first));
        };
        let mut count = Scalar::integer(0);
        for steps in 0..cap as i64 {
            let reached = match steps {
                0 => date.clone(),
                _ => form.neighbour_within(
                    lookup.source,
                    &lookup.own,
                    partition.clone(),
                    &date,
                    steps * walk.step,
                ),
            };
            let is_inside = Scalar::all(walk.reaches(form, lookup.target, onward.clone(), reached));
            count = is_inside.choose(Scalar::integer(i128::from(steps) + 1), count);
        }
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "(SELECT MIN(s.d) FROM s WHERE s.k = t.k AND s.d BETWEEN t.d AND t.d + 30)";
        insta::assert_snapshot!(before_and_after(&NearestInWindow, sql), @r"
        Min(s2.date of s2: s2.date >= t1.date AND s2.date <= (t1.date + 30))
        = CASE WHEN (First(s2.date of s2: (s2.date - t1.date) >= 0) - t1.date) <= 30 THEN First(s2.date of s2: (s2.date - t1.date) >= 0) ELSE NULL END
        ");
    }
}
