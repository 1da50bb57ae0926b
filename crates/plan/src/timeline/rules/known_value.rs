//! A condition between two rows, on a column that all sources have one value in.

use trefoil_sql::{Comparison, Scalar, Type};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::replaced;

/// `Fold(s: s.x = c AND p(s.x, t)) = Fold(s: s.x = c AND p(c, t))`, if `p` then reads the target alone.
pub struct KnownValue;

impl Rule for KnownValue {
    fn name(&self) -> &'static str {
        "known value"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let form = &mut *cx.form;
        let known = Vec::from_iter(lookup.own.iter().filter_map(as_known));
        let of_target = |term: &Scalar| {
            let new = known.iter().fold(term.clone(), |term, [column, value]| replaced(term, column, value));
            if term.can_fail() || form.reads(&new, lookup.source) { term.clone() } else { new }
        };
        let residual = Vec::from_iter(lookup.residual.iter().map(of_target));
        if residual == lookup.residual {
            return Err(OtherShape);
        }
        let select = lookup.select(form, lookup.days, &residual);
        cx.fold_over(lookup, vec![select])
    }
}

/// The column and the constant, if a condition says that they are equal, and equal values of their type are the same.
fn as_known(term: &Scalar) -> Option<[&Scalar; 2]> {
    let Scalar::Compare(Comparison::Eq, column, value) = term else { return None };
    let Scalar::Literal(_, ty @ (Type::Integer | Type::Date | Type::Text)) = **value else { return None };
    (column.as_column()?.ty() == ty).then_some([column, value])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND s.n = 7 AND s.n <> t.n)";
        insta::assert_snapshot!(before_and_after(&KnownValue, sql), @r"
        Exists(s2: s2.n = 7 AND s2.n <> t1.n)
        = (7 <> t1.n AND Exists(s2: s2.n = 7))
        ");
    }
}
