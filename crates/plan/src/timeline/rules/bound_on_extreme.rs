//! An extreme of the values that lie within a bound on its own side, such as the first death before a study's end.

use trefoil_operators::dated::Interval;
use trefoil_sql::{Comparison, Scalar};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::{Kind, Select};
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::{guarded, not_null, replaced};

/// `Min(s.x: s.x <= c)` is `Min(s.x)`, if that is at most `c`. Likewise `Max`. The merge may have stored which row has
/// the extreme of all.
pub struct BoundOnExtreme;

impl Rule for BoundOnExtreme {
    fn name(&self) -> &'static str {
        "bound on the extreme"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let Lookup { source, own, kind, argument, .. } = lookup;
        let comparisons = match kind {
            Kind::Min => [Comparison::Lt, Comparison::Le],
            Kind::Max => [Comparison::Gt, Comparison::Ge],
            _ => return Err(OtherShape),
        };
        let is_bound = |term: &Scalar| match term {
            Scalar::Compare(how, value, bound) => {
                comparisons.contains(how) && **value == *argument && matches!(**bound, Scalar::Literal(..))
            }
            _ => *term == not_null(argument.clone()),
        };
        if own.is_empty() || !own.iter().all(is_bound) || lookup.days != Interval::ALL || argument.can_fail()
        {
            return Err(OtherShape);
        }
        let extreme = cx.form.define_fold(Select::of(*source, Vec::new()), *kind, argument.clone());
        let tests = own.iter().map(|term| replaced(term.clone(), argument, &extreme)).collect();
        Ok(guarded(tests, extreme))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "(SELECT MIN(p.died) FROM p WHERE p.k = t.k AND p.died <= DATE '2030-01-01')";
        insta::assert_snapshot!(before_and_after(&BoundOnExtreme, sql), @r"
        Min(p2.died of p2: p2.died <= 2030-01-01)
        = CASE WHEN Min(p2.died of p2) <= 2030-01-01 THEN Min(p2.died of p2) ELSE NULL END
        ");
    }
}
