//! A `CASE`, an `ABS` or a `COALESCE` between two rows, and a condition between them that is denied.

use trefoil_sql::Scalar;

use super::{Context, NotApplicable, OtherShape, Rule, enumerate_values};
use crate::timeline::logical::choices;
use crate::timeline::logical::lookup::Lookup;

/// `Fold(CASE WHEN p THEN x ELSE y END) = Fold(x: p) + Fold(y: p IS NOT TRUE)`, where `+` is the fold's own operation.
/// See [`choices`].
pub struct MakeEachChoice;

impl Rule for MakeEachChoice {
    fn name(&self) -> &'static str {
        "make each choice"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let fold = lookup.to_fold(cx.form);
        let parts = choices::parts(cx.form, &fold).ok_or(OtherShape)?;
        Ok(enumerate_values::combine(cx.form, &fold, parts))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "(SELECT MIN(CASE WHEN s.d < t.d THEN 2 WHEN s.d <= t.d + t.n THEN 1 ELSE 3 END) FROM s WHERE s.k = t.k)";
        insta::assert_snapshot!(before_and_after(&MakeEachChoice, sql), @r"
        Min(CASE WHEN s2.date < t1.date THEN 2 WHEN s2.date <= (t1.date + t1.n) THEN 1 ELSE 3 END of s2)
        = Least(CASE WHEN Exists(s2) THEN 3 ELSE NULL END, CASE WHEN Exists(s2: s2.date >= t1.date AND s2.date <= (t1.date + t1.n)) THEN 1 ELSE NULL END, CASE WHEN Exists(s2: s2.date < t1.date) THEN 2 ELSE NULL END)
        ");
    }
}
