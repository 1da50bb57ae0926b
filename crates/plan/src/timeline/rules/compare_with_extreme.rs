//! A one-sided comparison is decided by the extreme.

use trefoil_sql::{Arithmetic, Comparison, Scalar};

use super::{Because, Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::{Form, Kind, Row};
use crate::timeline::logical::linear::{Linear, days_of};
use crate::timeline::logical::lookup::{Lookup, ValueRange, terms_of};
use crate::timeline::logical::scalars::{guarded, replaced, rises_with};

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
        let is_theirs = |term: &Scalar| cx.form.reads(term, lookup.source);
        let test = |term: &Scalar| match Linear::inequalities(term).as_deref() {
            Some([slack]) if slack.split(is_theirs).0.terms.len() > 1 => {
                let sum = slack.split(is_theirs).1.to_scalar().arithmetic(Arithmetic::Add, best.clone());
                sum.compare(Comparison::Ge, Scalar::integer(0))
            }
            _ => replaced(term.clone(), &value, &best),
        };
        let tests: Vec<Scalar> = lookup.residual.iter().map(test).collect();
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

/// The one value of `source` that `condition` reads, and whether its greatest or least is the likeliest to pass.
fn deciding(form: &Form, source: Row, condition: &Scalar) -> Option<(Scalar, Kind)> {
    let is_theirs = |value: &Scalar| form.reads(value, source);
    let (value, is_rising) = match (Linear::inequalities(condition).as_deref(), condition) {
        (Some([slack]), _) => {
            let (theirs, _) = slack.split(is_theirs);
            match theirs.terms.iter().collect::<Vec<_>>()[..] {
                [(term, &coefficient)] if coefficient != 0 => (rises_with(term).clone(), coefficient > 0),
                [] | [_] => return None,
                _ => (theirs.to_scalar(), true),
            }
        }
        (None, Scalar::Compare(how, a, b)) if is_theirs(a) != is_theirs(b) => {
            let is_greater = match how {
                Comparison::Gt | Comparison::Ge => true,
                Comparison::Lt | Comparison::Le => false,
                _ => return None,
            };
            (rises_with(if is_theirs(a) { a } else { b }).clone(), is_greater == is_theirs(a))
        }
        _ => return None,
    };
    form.reads_only(&value, source).then_some((value, if is_rising { Kind::Max } else { Kind::Min }))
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
