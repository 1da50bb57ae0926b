//! A one-sided comparison is decided by the extreme.

use trefoil_sql::{Comparison, Scalar};

use super::{Because, Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::linear::{Linear, days_of};
use crate::timeline::logical::lookup::{Lookup, ValueRange, terms_of};
use crate::timeline::logical::one_sided::{deciding, tested_at};
use crate::timeline::logical::scalars::guarded;

/// `Exists(s: f(s.x) >= t.y) = f(Max(s.x)) >= t.y`, if `f` never falls. Likewise for `Min`, and for the extreme
/// of `s.x` itself among the rows that pass. Equalities between the rows stay with the extreme.
pub struct CompareWithExtreme;

impl Rule for CompareWithExtreme {
    fn name(&self) -> &'static str {
        "compare with the extreme"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let (equalities, others) = lookup.equalities(cx.form);
        let (equal, lookup) = (terms_of(&equalities), &Lookup { residual: others, ..lookup.clone() });
        let deciding = lookup.residual.iter().map(|term| deciding(cx.form, lookup.source, term));
        let deciding = deciding.collect::<Option<Vec<_>>>().ok_or(OtherShape)?;
        let (value, kind) = deciding.first().cloned().ok_or(OtherShape)?;
        if deciding.iter().any(|other| *other != deciding[0]) {
            return Err(Because("the other row is bounded on two sides, or in two columns"));
        }
        if lookup.kind != Kind::Exists && (lookup.kind, &lookup.argument) != (kind, &value) {
            return of_same_sum(cx, lookup, &equal)
                .ok_or(Because("more is asked than whether a matching row exists"));
        }
        let select = lookup.select(cx.form, lookup.days, &equal);
        let best = cx.form.fold(select, kind, value.clone());
        let tests = Vec::from_iter(
            lookup.residual.iter().map(|term| tested_at(cx.form, lookup.source, term, &value, &best)),
        );
        Ok(if lookup.kind == Kind::Exists { Scalar::all(tests) } else { guarded(tests, best) })
    }
}

/// The greatest of a sum that the predicates bound from below, such as the latest end of the periods that hold a day.
/// Likewise the least.
fn of_same_sum(cx: &mut Context<'_>, lookup: &Lookup, equal: &[Scalar]) -> Option<Scalar> {
    let (range, asked) = (ValueRange::of(cx.form, lookup, &lookup.residual)?, Linear::of(&lookup.argument)?);
    let (how, bounds) = match lookup.kind {
        Kind::Max if range.highs.is_empty() => (Comparison::Ge, range.lows),
        Kind::Min if range.lows.is_empty() => (Comparison::Le, range.highs),
        _ => return None,
    };
    if asked.terms != range.value.terms {
        return None;
    }
    let select = lookup.select(cx.form, lookup.days, equal);
    let best = cx.form.fold(select, lookup.kind, lookup.argument.clone());
    let test = |bound: Linear| {
        days_of(best.clone())
            .compare(how, Linear { constant: bound.constant + asked.constant, ..bound }.to_scalar())
    };
    Some(guarded(bounds.into_iter().map(test).collect(), best.clone()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND s.d <= t.d AND s.n > t.n)";
        insta::assert_snapshot!(before_and_after(&CompareWithExtreme, sql), @r"
        Exists(s2: s2.date <= t1.date AND s2.n > t1.n)
        = Max(s2.n of s2: (s2.date - t1.date) <= 0) > t1.n
        ");
    }
}
