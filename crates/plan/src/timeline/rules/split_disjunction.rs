//! An OR between two rows.

use trefoil_sql::Scalar;

use super::{Because, Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::lookup::Lookup;

/// `Exists(s: p OR q) = Exists(s: p) OR Exists(s: q)`. Likewise `Min` and `Max`; not a total, which would count
/// a row twice.
pub struct SplitDisjunction;

impl Rule for SplitDisjunction {
    fn name(&self) -> &'static str {
        "split OR"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let place =
            lookup.residual.iter().position(|term| matches!(term, Scalar::Or(_))).ok_or(OtherShape)?;
        if !matches!(lookup.kind, Kind::Exists | Kind::Min | Kind::Max) {
            return Err(Because("an OR between two rows, under SUM or COUNT"));
        }
        let mut residual = lookup.residual.clone();
        let alternatives = residual.remove(place).into_disjuncts();
        let select = lookup.select(cx.form, lookup.days, &residual);
        cx.fold_over(lookup, alternatives.into_iter().map(|alternative| select.and([alternative])).collect())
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
