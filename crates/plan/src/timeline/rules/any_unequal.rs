//! Some value differs from the target's if the least or the greatest does.

use trefoil_sql::{Comparison, Scalar};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::replaced;

/// `Exists(s: p AND f(s.x, t) <> 0)` = `f(Min(s.x: p), t) <> 0 OR f(Max(s.x: p), t) <> 0`, where `f` is linear in `s.x`.
/// It is for a `p` with other predicates between the rows, beside which neighbours cannot be compared.
pub struct AnyUnequal;

impl Rule for AnyUnequal {
    fn name(&self) -> &'static str {
        "unequal to an extreme"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let mut others = lookup.residual.clone();
        let place = others.iter().position(|term| matches!(term, Scalar::Compare(Comparison::Ne, ..)));
        let unequal = others.remove(place.ok_or(OtherShape)?);
        let Scalar::Compare(_, a, b) = &unequal else { return Err(OtherShape) };
        let slacks =
            Linear::inequalities(&a.clone().compare(Comparison::Ge, (**b).clone())).ok_or(OtherShape)?;
        // `ABS` gives two, and is not linear: it can be equal at both extremes and differ between them.
        let [slack] = &slacks[..] else { return Err(OtherShape) };
        let (theirs, _) = slack.split(|term| cx.form.reads(term, lookup.source));
        let [(value, &coefficient)] = Vec::from_iter(&theirs.terms)[..] else { return Err(OtherShape) };
        if lookup.kind != Kind::Exists || others.is_empty() || coefficient == 0 || unequal.can_fail() {
            return Err(OtherShape);
        }
        if !cx.form.reads_only(value, lookup.source) {
            return Err(OtherShape);
        }
        let select = lookup.select(cx.form, lookup.days, &others);
        let extremes =
            [Kind::Min, Kind::Max].map(|kind| cx.form.define_fold(select.clone(), kind, value.clone()));
        Ok(Scalar::any(extremes.map(|extreme| replaced(unequal.clone(), value, &extreme))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND s.wide = t.wide AND t.n - s.n <> 0)";
        insta::assert_snapshot!(before_and_after(&AnyUnequal, sql), @r"
        Exists(s2: s2.wide = t1.wide AND (t1.n - s2.n) <> 0)
        = ((t1.n - Min(s2.n of s2: s2.wide = t1.wide)) <> 0 OR (t1.n - Max(s2.n of s2: s2.wide = t1.wide)) <> 0)
        ");
    }
}
