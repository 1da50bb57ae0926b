//! A total of differences between two rows, such as of the days from one to the other.

use trefoil_sql::{Arithmetic, Scalar, Type};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::{Form, Kind};
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::{not_null, or_zero, times, zero};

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
        let (theirs, own) = sides(form, lookup).ok_or(OtherShape)?;
        if !form.reads_only(&theirs, lookup.source)
            || form.reads(&own, lookup.source)
            || form.free(&own).is_empty()
        {
            return Err(OtherShape);
        }
        let select = lookup.select(form, lookup.days, &lookup.residual).and([not_null(theirs.clone())]);
        let [count, total] =
            [Scalar::integer(1), theirs].map(|term| form.fold(select.clone(), Kind::Total, term));
        Ok(or_zero(total).arithmetic(Arithmetic::Add, times(or_zero(count), own)))
    }
}

/// The terms of the argument that read the source, and the others.
fn sides(form: &Form, lookup: &Lookup) -> Option<(Scalar, Scalar)> {
    let is_theirs = |term: &Scalar| form.reads(term, lookup.source);
    if let Some(sum) = Linear::of(&lookup.argument) {
        let (theirs, own) = sum.split(is_theirs);
        return (!theirs.terms.is_empty()).then(|| (theirs.to_scalar(), own.to_scalar()));
    }
    let Scalar::Arithmetic(operator @ (Arithmetic::Add | Arithmetic::Subtract), a, b) = &lookup.argument
    else {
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
