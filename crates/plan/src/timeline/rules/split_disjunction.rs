//! An OR between two rows.

use trefoil_sql::Scalar;

use super::{Because, Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::lookup::Lookup;

/// `Exists(s: p OR q) = Exists(s: p) OR Exists(s: q)`. Likewise `Min` and `Max`. A total must not count a
/// row twice, so it is split only if `p` reads one row: `Total(s: p) + Total(s: q AND p IS NOT TRUE)`.
pub struct SplitDisjunction;

impl Rule for SplitDisjunction {
    fn name(&self) -> &'static str {
        "split OR"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let place =
            lookup.residual.iter().position(|term| matches!(term, Scalar::Or(_))).ok_or(OtherShape)?;
        let mut residual = lookup.residual.clone();
        let mut alternatives = residual.remove(place).into_disjuncts();
        let select = lookup.select(cx.form, lookup.days, &residual);
        if matches!(lookup.kind, Kind::Exists | Kind::Min | Kind::Max) {
            let selects = alternatives.into_iter().map(|alternative| select.and([alternative]));
            return cx.fold_over(lookup, selects.collect());
        }
        let of_one_row = alternatives.iter().position(|alternative| cx.form.free(alternative).len() <= 1);
        let of_one_row = of_one_row.filter(|_| !lookup.residual[place].can_fail());
        let first =
            alternatives.remove(of_one_row.ok_or(Because("an OR between two rows, under SUM or COUNT"))?);
        let others = select.and([cx.form.not_true(first.clone()), Scalar::any(alternatives)]);
        cx.fold_over(lookup, vec![select.and([first]), others])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND (s.d = t.d OR s.n > t.n))";
        insta::assert_snapshot!(before_and_after(&SplitDisjunction, sql), @r"
        Exists(s2: (s2.date = t1.date OR s2.n > t1.n))
        = (Exists(s2: s2.date = t1.date) OR Exists(s2: s2.n > t1.n))
        ");
    }
}
