//! A total of differences between two rows, such as of the days from one to the other, or of their squares.

use trefoil_sql::{Arithmetic, Scalar, Type};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::{Form, Kind, Row, Select};
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::{not_null, or_zero, times, zero};

/// `Total(s.x + t.y) = Total(s.x) + Total(1) * t.y`, over the sources whose `x` is not NULL.
///
/// A product of two such sums, as a variance has, is multiplied out: `Total((s.x + t.y) * (s.u + t.v))` is
/// `Total(s.x * s.u) + Total(s.x) * t.v + (Total(s.u) + Total(1) * t.v) * t.y`, over the sources that have both values.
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
        let factors = match &lookup.argument {
            Scalar::Arithmetic(Arithmetic::Multiply, a, b)
                if a.ty() == Type::Integer && b.ty() == Type::Integer =>
            {
                vec![&**a, b]
            }
            sum => vec![sum],
        };
        let factors = factors.into_iter().map(|factor| sides(form, lookup.source, factor));
        let factors = factors.collect::<Option<Vec<_>>>().ok_or(OtherShape)?;
        let is_apart = |(theirs, own): &(Scalar, Scalar)| {
            form.reads_only(theirs, lookup.source)
                && !form.reads(own, lookup.source)
                && !form.free(own).is_empty()
        };
        if !factors.iter().all(is_apart) {
            return Err(OtherShape);
        }
        let present = factors.iter().map(|(theirs, _)| not_null(theirs.clone()));
        let select = lookup.select(form, lookup.days, &lookup.residual).and(present);
        Ok(total(form, &select, Scalar::integer(1), &factors))
    }
}

/// The total of a `term` of the source times all the `factors`, each of which is the sum of its two sides.
fn total(form: &mut Form, select: &Select, term: Scalar, factors: &[(Scalar, Scalar)]) -> Scalar {
    let Some(((theirs, own), others)) = factors.split_first() else {
        return or_zero(form.fold(select.clone(), Kind::Total, term));
    };
    let with_theirs = match term == Scalar::integer(1) {
        true => theirs.clone(),
        false => term.clone().arithmetic(Arithmetic::Multiply, theirs.clone()),
    };
    let [without, with] = [term, with_theirs].map(|term| total(form, select, term, others));
    with.arithmetic(Arithmetic::Add, times(without, own.clone()))
}

/// The terms of a sum that read the `source`, and the others.
fn sides(form: &Form, source: Row, sum: &Scalar) -> Option<(Scalar, Scalar)> {
    let is_theirs = |term: &Scalar| form.reads(term, source);
    if let Some(sum) = Linear::of(sum) {
        let (theirs, own) = sum.split(is_theirs);
        return (!theirs.terms.is_empty()).then(|| (theirs.to_scalar(), own.to_scalar()));
    }
    let Scalar::Arithmetic(operator @ (Arithmetic::Add | Arithmetic::Subtract), a, b) = sum else {
        return None;
    };
    let (a, b) = ((**a).clone(), zero(b.ty()).arithmetic(*operator, (**b).clone()));
    matches!(a.ty(), Type::Decimal { .. }).then(|| if is_theirs(&a) { (a, b) } else { (b, a) })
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
