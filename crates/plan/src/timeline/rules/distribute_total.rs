//! A total of differences between two rows, such as of the days from one to the other.

use trefoil_sql::{Arithmetic, Scalar};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::{not_null, or_zero, times};

/// `Total(s.x + t.y) = Total(s.x) + Total(1) * t.y`, over the sources whose `x` is not NULL.
pub struct DistributeTotal;

impl Rule for DistributeTotal {
    fn name(&self) -> &'static str {
        "distribute a total"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        if !matches!(lookup.kind, Kind::Total | Kind::CountTo(_)) || lookup.argument.can_fail() {
            return Err(OtherShape);
        }
        let form = &mut *cx.form;
        let sum = Linear::of(&lookup.argument).ok_or(OtherShape)?;
        let (theirs, own) = sum.split(|term| form.reads(term, lookup.source));
        let has_both = !theirs.terms.is_empty() && !own.terms.is_empty();
        let (theirs, own) = (theirs.to_scalar(), own.to_scalar());
        if !has_both || !form.reads_only(&theirs, lookup.source) || form.free(&own).is_empty() {
            return Err(OtherShape);
        }
        let select = lookup.select(form, lookup.days, &lookup.residual).and([not_null(theirs.clone())]);
        let [count, total] =
            [Scalar::integer(1), theirs].map(|term| form.fold(select.clone(), Kind::Total, term));
        Ok(or_zero(total).arithmetic(Arithmetic::Add, times(or_zero(count), own)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "(SELECT SUM(s.d - t.d) FROM s WHERE s.k = t.k AND s.d > t.d)";
        insta::assert_snapshot!(before_and_after(&DistributeTotal, sql), @r"
        Total((s2.date - t1.date) of s2: s2.date > t1.date)
        = (Coalesce(Total((0 + (s2.date - 1970-01-01)) of s2: (s2.date - t1.date) >= 1), 0) + (Coalesce(Total(1 of s2: (s2.date - t1.date) >= 1), 0) * (0 - (t1.date - 1970-01-01))))
        ");
    }
}
