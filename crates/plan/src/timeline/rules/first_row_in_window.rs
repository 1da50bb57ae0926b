//! Questions about a key's first or last row of some kind that need not wait for the scan that picks it.

use trefoil_operators::dated::Interval;
use trefoil_sql::Scalar;

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::{Candidates, Kind};
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::is_true;

/// The first row lies in a window if some row does, and none lies before it. Where the window is open on that
/// side, or begins at the target's own day, those are plain scans that run side by side.
pub struct FirstRowInWindow;

impl Rule for FirstRowInWindow {
    fn name(&self) -> &'static str {
        "first row in the window"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let Candidates { row, filter, is_last } =
            cx.form.range(lookup.source).candidates.clone().ok_or(OtherShape)?;
        let turned = |days: Interval| if is_last { days.negated() } else { days };
        let low = turned(lookup.days).low;
        let is_plain = lookup.kind == Kind::Exists && lookup.own.is_empty() && lookup.days != Interval::ALL;
        if !is_plain || row == lookup.target || !matches!(low, None | Some(0 | 1)) {
            return Err(OtherShape);
        }
        let all = Lookup { source: row, own: filter, ..lookup.clone() };
        let mut any_in = |days: Interval| {
            let select = all.select(cx.form, days, &[]);
            is_true(cx.exists(select))
        };
        let none_before = low.map(|low| !any_in(turned(Interval { low: None, high: Some(low - 1) })));
        Ok(Scalar::all([any_in(lookup.days)].into_iter().chain(none_before)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "t.d - (SELECT MIN(s.d) FROM s WHERE s.k = t.k) BETWEEN -30 AND 0";
        insta::assert_snapshot!(before_and_after(&FirstRowInWindow, sql), @r"
        Exists(s3: (s3.date - t1.date) >= 0 AND (s3.date - t1.date) <= 30)
        = (CASE WHEN Exists(s2: (s2.date - t1.date) >= 0 AND (s2.date - t1.date) <= 30) THEN true ELSE false END AND NOT CASE WHEN Exists(s2: (s2.date - t1.date) <= -1) THEN true ELSE false END)
        ");
    }
}
