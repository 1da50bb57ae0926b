//! A window of fixed width whose start depends on the target, as in the 30 days after a discharge.

use trefoil_operators::dated::Interval;
use trefoil_sql::{Comparison, Scalar, Type};

use super::{Because, Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::{Definition, Form, Kind};
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::{is_true, not_null};

/// So many offsets may begin too early for the scans by classes. Each is a window of its own.
const MAX_EARLY: i128 = 8;

/// `Exists(s: 0 <= s.date - t.date - t.offset < width)` is the operator `AnyAfter` where the offset is not negative,
/// and a plain window for each of the few other offsets.
pub struct OffsetWindow;

impl Rule for OffsetWindow {
    fn name(&self) -> &'static str {
        "window at an offset"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let (offset, width) = offset_and_width(cx.form, lookup).ok_or(OtherShape)?;
        if lookup.kind != Kind::Exists {
            return Err(Because("a window at a varying offset has a rule only under EXISTS"));
        }
        let (least, most) = cx.domain(lookup.target, &[], &offset)?.bounds.ok_or(OtherShape)?;
        // From this offset on, the lookup's own window of days makes no difference.
        let first_plain = lookup.days.low.unwrap_or(0).max(0);
        if first_plain - least > MAX_EARLY || lookup.days.high.is_some_and(|high| high < most + width - 1) {
            return Err(Because("the window can begin before the row's own date, or is cut short"));
        }
        let (theirs, own) = lookup.dates(cx.form).ok_or(OtherShape)?;
        let source = cx.form.new_subset(lookup.source, [&lookup.own[..], &[not_null(theirs)]].concat());
        let any_after = Definition::AnyAfter {
            row: lookup.target,
            source,
            offset: offset.clone(),
            width: width.unsigned_abs(),
        };
        let any_after = cx.form.define(any_after, Type::Boolean);
        let is_plain = offset.clone().compare(Comparison::Ge, Scalar::integer(first_plain));
        let early = |day: i128| {
            let window = lookup.days.and(Interval { low: Some(day), high: Some(day + width - 1) });
            let select = lookup.select(cx.form, window, &[]);
            Scalar::all([cx.exists(select), offset.clone().compare(Comparison::Eq, Scalar::integer(day))])
        };
        let early = is_true(Scalar::any((least..first_plain).map(early)));
        Ok(Scalar::all([not_null(own), is_plain]).choose(any_after, early))
    }
}

/// If the predicates say no more than that, the days from the target's date to the start, and the width.
fn offset_and_width(form: &mut Form, lookup: &Lookup) -> Option<(Scalar, i128)> {
    let (theirs, own) = lookup.dates(form)?;
    let slacks = lookup.residual.iter().map(Linear::inequalities).collect::<Option<Vec<_>>>()?.concat();
    let [mut from, mut to] = <[Linear; 2]>::try_from(slacks).ok()?;
    if from.terms.get(&theirs) != Some(&1) {
        std::mem::swap(&mut from, &mut to);
    }
    // They are `theirs - own - offset >= 0` and `own + offset + width - 1 - theirs >= 0`.
    let width = from.constant + to.constant + 1;
    let are_opposite =
        from.terms.iter().map(|(term, &by)| (term, -by)).eq(to.terms.iter().map(|(term, &by)| (term, by)));
    let has_dates = (to.terms.remove(&theirs), to.terms.remove(&own)) == (Some(-1), Some(1));
    let offset = Linear { terms: to.terms, constant: -from.constant }.to_scalar();
    let is_own = form.reads_only(&offset, lookup.target) && !offset.can_fail();
    (are_opposite && has_dates && is_own && width > 0).then_some((offset, width))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND s.d BETWEEN t.d + t.n AND t.d + t.n + 30)";
        insta::assert_snapshot!(before_and_after(&OffsetWindow, sql), @r"
        Exists(s2: s2.date >= (t1.date + t1.n) AND s2.date <= ((t1.date + t1.n) + 30))
        = CASE WHEN (NOT t1.date IS NULL AND (0 + t1.n) >= 0) THEN AnyAfter(s3: 31 days from (0 + t1.n)) ELSE CASE WHEN false THEN true ELSE false END END
        ");
    }
}
