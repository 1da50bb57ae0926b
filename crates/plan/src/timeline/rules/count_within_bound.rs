//! A small count in a window of days, one end of which is also a value of the target.

use trefoil_sql::Scalar;

use super::walk::Walk;
use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::lookup::{Lookup, ValueRange};
use crate::timeline::logical::scalars::{not_null, replaced};

/// Each step takes a scan of a date.
const MAX_STEPS: u128 = 8;

/// There are `n` sources with `s.date - t.date >= a AND s.date <= t.x` if the `n`th from day `a` on is by `t.x`.
/// Likewise backward.
pub struct CountWithinBound;

impl Rule for CountWithinBound {
    fn name(&self) -> &'static str {
        "count up to the bound"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let form = &mut *cx.form;
        let (Kind::CountTo(cap @ ..=MAX_STEPS), Some(date)) = (lookup.kind, form.date(lookup.source)) else {
            return Err(OtherShape);
        };
        let range = ValueRange::of(form, lookup, &lookup.residual).ok_or(OtherShape)?;
        if lookup.argument != Scalar::integer(1) || range.value.as_shifted() != Some((&date, 0)) {
            return Err(OtherShape);
        }
        let walk = match (&range.lows[..], &range.highs[..]) {
            ([], _) if lookup.days.low.is_some() => Walk::forward(lookup.days),
            (_, []) if lookup.days.high.is_some() => Walk::backward(lookup.days),
            _ => return Err(OtherShape),
        };
        let mut lookup = lookup.clone();
        lookup.own.extend(form.conjuncts([not_null(date.clone())]));
        let onward = lookup.select(form, walk.onward, &[]);
        let mut count = Scalar::integer(0);
        for steps in 0..cap as i64 {
            let own = match steps {
                0 => date.clone(),
                _ => form.neighbour(lookup.source, &lookup.own, &date, steps * walk.step),
            };
            let reached = form.define_fold(onward.clone(), walk.first, own.clone());
            let in_window = walk.reaches(form, lookup.target, onward.clone(), own);
            let in_bounds = lookup.residual.iter().map(|term| replaced(term.clone(), &date, &reached));
            count =
                Scalar::all(in_bounds.chain(in_window)).choose(Scalar::integer(i128::from(steps) + 1), count);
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
        let sql = "(SELECT COUNT(*) FROM s WHERE s.k = t.k AND s.d >= t.d AND s.d <= t.d + t.n) >= 2";
        insta::assert_snapshot!(before_and_after(&CountWithinBound, sql), @r"
        CountTo(2)(1 of s2: s2.date >= t1.date AND s2.date <= (t1.date + t1.n))
        = CASE WHEN First(neighbouring row(s2.date of s2) of s2: (s2.date - t1.date) >= 0) <= (t1.date + t1.n) THEN 2 ELSE CASE WHEN First(s2.date of s2: (s2.date - t1.date) >= 0) <= (t1.date + t1.n) THEN 1 ELSE 0 END END
        ");
    }
}
