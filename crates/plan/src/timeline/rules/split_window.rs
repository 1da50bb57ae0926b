//! Cuts the window of days at the target's own day, where that decides a predicate on one side.

use trefoil_operators::dated::Interval;
use trefoil_sql::{Comparison, Scalar};

use super::decide_by_ranges::decided;
use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::lookup::Lookup;

/// `Fold(s: p) = Fold(s: p AND s.date <= t.date) + Fold(s: p AND s.date > t.date)`, where `+` is the fold's own
/// operation.
pub enum SplitWindow {
    /// Two intervals overlap if either begins within the other.
    InTwo,
    /// With the target's own day apart: for intervals that may be empty, and for two dates that must differ. It
    /// also spares that day's rows, which may lie on either side of the target, a wide scan of their own.
    InThree,
}

impl Rule for SplitWindow {
    fn name(&self) -> &'static str {
        "split the window"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        if let SplitWindow::InTwo = self {
            return split(cx, lookup, &[Interval { low: None, high: Some(0) }, Interval::AFTER]);
        }
        let (theirs, own) = lookup.dates(cx.form).ok_or(OtherShape)?;
        let differ =
            [theirs.clone().compare(Comparison::Ne, own.clone()), own.compare(Comparison::Ne, theirs)];
        let residual: Vec<_> =
            lookup.residual.iter().filter(|term| !differ.contains(term)).cloned().collect();
        if residual.len() == lookup.residual.len() {
            return split(cx, lookup, &[Interval::BEFORE, Interval::TODAY, Interval::AFTER]);
        }
        let side = |period| lookup.select(cx.form, lookup.days.and(period), &residual);
        let selects = [Interval::BEFORE, Interval::AFTER].map(side);
        cx.fold_over(lookup, selects.into())
    }
}

fn split(cx: &mut Context<'_>, lookup: &Lookup, periods: &[Interval]) -> Result<Scalar, NotApplicable> {
    let periods = periods.iter().map(|&period| lookup.days.and(period)).filter(|days| !days.is_empty());
    let periods: Vec<Lookup> = periods.map(|days| Lookup { days, ..lookup.clone() }).collect();
    let decides = |period: &Lookup| lookup.residual.iter().any(|term| decided(cx, period, term).is_some());
    if periods.len() < 2 || !periods.iter().any(decides) {
        return Err(OtherShape);
    }
    let selects =
        periods.iter().map(|period| lookup.select(cx.form, period.days, &lookup.residual)).collect();
    cx.fold_over(lookup, selects)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND s.d <= t.d + t.n AND t.d <= s.d + s.n)";
        insta::assert_snapshot!(before_and_after(&SplitWindow::InTwo, sql), @r"
        Exists(s2: s2.date <= (t1.date + t1.n) AND t1.date <= (s2.date + s2.n))
        = (Exists(s2: (s2.date - t1.date) <= 0 AND s2.date <= (t1.date + t1.n) AND t1.date <= (s2.date + s2.n)) OR Exists(s2: (s2.date - t1.date) >= 1 AND s2.date <= (t1.date + t1.n) AND t1.date <= (s2.date + s2.n)))
        ");
    }
}
