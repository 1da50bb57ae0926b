//! A fold with a bound on the days beside one other predicate, such as over the periods that hold an event.
//!
//! Without that bound, the predicate is a range of one value, which one sort can answer.

use trefoil_operators::dated::Interval;
use trefoil_sql::Scalar;

use super::decide_by_ranges::decided;
use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::linear::difference_in;
use crate::timeline::logical::lookup::{Lookup, terms_of};
use crate::timeline::logical::scalars::guarded;

/// `Total(s: began AND not ended) = Total(s: not ended) - Total(s: not begun)`, since what has not begun has not
/// ended. And `Min(s.date: began AND p)` is `Min(s.date: p)`, if that has begun.
pub struct DropDateBound;

impl Rule for DropDateBound {
    fn name(&self) -> &'static str {
        "drop the bound on the date"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let (equalities, others) = lookup.equalities(cx.form);
        let ([predicate], Some((theirs, own))) = (&others[..], lookup.dates(cx.form)) else {
            return Err(OtherShape);
        };
        let (outside, extreme) = match lookup.days {
            Interval { low: None, high: Some(high) } => {
                (Interval { low: Some(high + 1), high: None }, Kind::Min)
            }
            Interval { low: Some(low), high: None } => {
                (Interval { low: None, high: Some(low - 1) }, Kind::Max)
            }
            _ => return Err(OtherShape),
        };
        let unbounded = lookup.select(cx.form, Interval::ALL, &lookup.residual);
        if lookup.kind == extreme && lookup.argument == theirs {
            let date = cx.form.define_fold(unbounded, extreme, theirs);
            return Ok(guarded(difference_in(lookup.days, &date, &own), date));
        }
        if !matches!(lookup.kind, Kind::Total | Kind::CountTo(_)) || lookup.argument.can_fail() {
            return Err(OtherShape);
        }
        let holds_outside =
            decided(cx, &Lookup { days: outside, ..lookup.clone() }, predicate).ok_or(OtherShape)?;
        let outside = lookup.select(cx.form, outside, &[holds_outside, terms_of(&equalities)].concat());
        Ok(lookup.as_difference(cx.form, unbounded, outside))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "(SELECT COUNT(*) FROM s WHERE s.k = t.k AND t.d BETWEEN s.d AND s.d + s.n)";
        insta::assert_snapshot!(before_and_after(&DropDateBound, sql), @r"
        Total(1 of s2: t1.date >= s2.date AND t1.date <= (s2.date + s2.n))
        = (Coalesce(Total(1 of s2: t1.date <= (s2.date + s2.n)), 0) - Coalesce(Total(1 of s2: (s2.date - t1.date) >= 1), 0))
        ");
    }
}
