//! Two values of the source that the target bounds from one side each: old enough at a visit, and still alive.

use trefoil_sql::{Arithmetic, Comparison, Scalar};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::{Lookup, terms_of};

/// `Exists(s: s.x >= t.a AND s.y >= t.b) = Max(s.x: s.y >= t.b) >= t.a`. In the order of `y`, that is a scan.
pub enum ExtremeWithinBound {
    OfFirst,
    OfSecond,
}

impl Rule for ExtremeWithinBound {
    fn name(&self) -> &'static str {
        "extreme within a bound"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let (equalities, others) = lookup.equalities(cx.form);
        let ([first, second], Kind::Exists) = (&others[..], lookup.kind) else { return Err(OtherShape) };
        let [tested, bound] = if let Self::OfFirst = self { [first, second] } else { [second, first] };
        let sides = |term: &Scalar| {
            let [slack] =
                <[Linear; 1]>::try_from(Linear::inequalities(term).filter(|_| !term.can_fail())?).ok()?;
            let (theirs, own) = slack.split(|term| cx.form.reads(term, lookup.source));
            let is_apart = theirs.terms.keys().all(|term| cx.form.reads_only(term, lookup.source));
            (is_apart && !theirs.terms.is_empty()).then_some((theirs, own))
        };
        let ((theirs, own), (other, _)) = sides(tested).zip(sides(bound)).ok_or(OtherShape)?;
        if theirs.terms.keys().eq(other.terms.keys()) {
            return Err(OtherShape);
        }
        let select = lookup.select(cx.form, lookup.days, &terms_of(&equalities)).and([bound.clone()]);
        let best = cx.form.define_fold(select, Kind::Max, theirs.to_scalar());
        Ok(own.to_scalar().arithmetic(Arithmetic::Add, best).compare(Comparison::Ge, Scalar::integer(0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND s.n > t.n AND s.wide <= t.wide)";
        insta::assert_snapshot!(before_and_after(&ExtremeWithinBound::OfFirst, sql), @r"
        Exists(s2: s2.n > t1.n AND s2.wide <= t1.wide)
        = ((-1 - t1.n) + Max((0 + s2.n) of s2: s2.wide <= t1.wide)) >= 0
        ");
    }
}
