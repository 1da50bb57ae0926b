//! A total over the stretches that hold a value of the target, where neither of their ends is the source's own date.

use trefoil_sql::{Comparison, Scalar};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::{Kind, Select};
use crate::timeline::logical::intervals::Stretch;
use crate::timeline::logical::lookup::Lookup;

/// `Total(s: s.a <= t.x <= s.b) = Total(s: s.a <= t.x) - Total(s: s.b < t.x)`, over the sources with `s.a <= s.b`. Each
/// of those is a range of one value.
pub struct SubtractEnded;

impl Rule for SubtractEnded {
    fn name(&self) -> &'static str {
        "subtract what has ended"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let between = Lookup { own: Vec::new(), ..lookup.clone() }.to_fold(cx.form).select.filter;
        let Stretch { start, end, point } =
            Stretch::of(cx.form, lookup.source, &between).ok_or(OtherShape)?;
        let is_total = matches!(lookup.kind, Kind::Total | Kind::CountTo(_)) && !lookup.argument.can_fail();
        if !is_total || start.terms == end.terms {
            return Err(OtherShape);
        }
        let [start, end, point] = [start, end, point].map(|sum| sum.to_scalar());
        let sources = Select::of(lookup.source, lookup.own.clone())
            .and([start.clone().compare(Comparison::Le, end.clone())]);
        let begun = sources.and([start.compare(Comparison::Le, point.clone())]);
        let ended = sources.and([end.compare(Comparison::Lt, point)]);
        Ok(lookup.as_difference(cx.form, begun, ended))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql =
            "(SELECT COUNT(*) FROM p WHERE p.k = t.k AND t.n + 1900 BETWEEN p.born AND 2 * p.born - 1900)";
        insta::assert_snapshot!(before_and_after(&SubtractEnded, sql), @r"
        Total(1 of p2: (t1.n + 1900) >= p2.born AND (t1.n + 1900) <= ((p2.born * 2) + -1900))
        = (Coalesce(Total(1 of p2: (-1900 + p2.born) <= (-3800 + (p2.born * 2)) AND (-1900 + p2.born) <= (0 + t1.n)), 0) - Coalesce(Total(1 of p2: (-1900 + p2.born) <= (-3800 + (p2.born * 2)) AND (-3800 + (p2.born * 2)) < (0 + t1.n)), 0))
        ");
    }
}
