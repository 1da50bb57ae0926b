//! A total over the rows that differ from the target in a value, such as the other visits of a month.

use trefoil_sql::{Comparison, Scalar};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::not_null;

/// `Total(s: p AND s.x <> t.y) = Total(s: p) - Total(s: p AND s.x = t.y)`, where neither value is NULL.
pub struct SubtractEqual;

impl Rule for SubtractEqual {
    fn name(&self) -> &'static str {
        "subtract the equal rows"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let inequality = |(place, term)| Some((place, lookup.inequality(cx.form, term)?));
        let (place, [theirs, own]) =
            lookup.residual.iter().enumerate().find_map(inequality).ok_or(OtherShape)?;
        // The equal rows would be asked for what the others must not raise.
        let can_fail =
            lookup.residual.iter().chain(&lookup.own).chain([&lookup.argument]).any(Scalar::can_fail);
        if !matches!(lookup.kind, Kind::Total | Kind::CountTo(_)) || can_fail {
            return Err(OtherShape);
        }
        let mut residual = lookup.residual.clone();
        residual.remove(place);
        let all =
            lookup.select(cx.form, lookup.days, &residual).and([theirs.clone(), own.clone()].map(not_null));
        let equal = all.and([theirs.compare(Comparison::Eq, own)]);
        Ok(lookup.as_difference(cx.form, all, equal))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "(SELECT COUNT(*) FROM s WHERE s.k = t.k AND s.d <= t.d AND s.wide <> t.wide)";
        insta::assert_snapshot!(before_and_after(&SubtractEqual, sql), @r"
        Total(1 of s2: s2.date <= t1.date AND s2.wide <> t1.wide)
        = (Coalesce(Total(1 of s2: (s2.date - t1.date) <= 0), 0) - Coalesce(Total(1 of s2: (s2.date - t1.date) <= 0 AND s2.wide = t1.wide), 0))
        ");
    }
}
