//! The sources on the day of the nearest row of some kind.

use trefoil_operators::dated::Interval;
use trefoil_sql::Scalar;

use super::walk::Walk;
use super::{Because, Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::lookup::{Lookup, nearest_day};
use crate::timeline::logical::scalars::{guarded, not_null};

/// `Fold(s: s.date = Max(r.date: r near t)) = Last(Fold(s: s.date = r.date) of r: r near t)`. The nearest row
/// looks at its own day, and passes on what it saw.
pub struct SameDayAsNearest;

impl Rule for SameDayAsNearest {
    fn name(&self) -> &'static str {
        "same day as the nearest"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let ([condition], Interval::ALL) = (&lookup.residual[..], lookup.days) else {
            return Err(OtherShape);
        };
        let form = &mut *cx.form;
        let (day, nearest) = nearest_day(form, condition, lookup.source).ok_or(OtherShape)?;
        let nearest =
            Lookup::new(form, &nearest, nearest.select.only_row().ok_or(OtherShape)?, lookup.target);
        if !form.reads_only(&lookup.argument, lookup.source) {
            return Err(Because("what is read at the nearest row depends on the other row too"));
        }
        let same_day = Lookup { target: nearest.source, ..lookup.clone() }.select(form, Interval::TODAY, &[]);
        let seen = form.define_fold(same_day, lookup.kind, lookup.argument.clone());
        let walk = if nearest.kind == Kind::Max {
            Walk::backward(nearest.days)
        } else {
            Walk::forward(nearest.days)
        };
        let onward =
            nearest.select(form, walk.onward, &nearest.residual).and([not_null(nearest.argument.clone())]);
        Ok(guarded(vec![not_null(day)], form.define_fold(onward, walk.first, seen)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "(SELECT s.n FROM s WHERE s.k = t.k AND s.d < t.d ORDER BY s.d DESC, s.n LIMIT 1)";
        insta::assert_snapshot!(before_and_after(&SameDayAsNearest, sql), @r"
        Last(s3.n of s3: row number(s3) = 1 AND s3.date = Max(s2.date of s2: s2.date < t1.date))
        = CASE WHEN NOT Max(s2.date of s2: s2.date < t1.date) IS NULL THEN Last(Last(s3.n of s3: row number(s3) = 1 AND (s3.date - s2.date) >= 0 AND (s3.date - s2.date) <= 0) of s2: (s2.date - t1.date) <= -1 AND NOT s2.date IS NULL) ELSE NULL END
        ");
    }
}
