//! A bound on the `LEAST` or `GREATEST` of two rows' values, which is the usual way to write an overlap.

use trefoil_sql::Scalar;

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::choices::bounds_of_least;
use crate::timeline::logical::lookup::Lookup;

/// See [`bounds_of_least`].
pub struct ExpandLeast;

impl Rule for ExpandLeast {
    fn name(&self) -> &'static str {
        "expand LEAST"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let expanded = |(place, term)| Some((place, bounds_of_least(cx.form, term, true)?));
        let (place, ways) = lookup.residual.iter().enumerate().find_map(expanded).ok_or(OtherShape)?;
        let mut residual = lookup.residual.clone();
        residual.remove(place);
        let select = lookup.select(cx.form, lookup.days, &residual);
        cx.fold_over(lookup, ways.into_iter().map(|terms| select.and(terms)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND LEAST(s.n, t.n) >= 5)";
        insta::assert_snapshot!(before_and_after(&ExpandLeast, sql), @r"
        Exists(s2: Least(s2.n, t1.n) >= 5)
        = ((-5 + t1.n) >= 0 AND Exists(s2: (-5 + s2.n) >= 0))
        ");
    }
}
