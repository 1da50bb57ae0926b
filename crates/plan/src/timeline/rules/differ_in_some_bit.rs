//! Two rows that must differ in a column of many values, beside other predicates between them.

use trefoil_circuits::word::bits_for;
use trefoil_sql::{Arithmetic, Comparison, Scalar, Type};

use super::{Because, Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::lookup::Lookup;

/// Each bit takes two lookups.
const MAX_BITS: usize = 20;

/// `Exists(s: p AND s.x <> t.y)` holds if for some bit, and some value `v` that `t.y` does not have there,
/// `Exists(s: p AND that bit of s.x is v)`. Likewise `Min` and `Max`, to which a row may come twice.
pub struct DifferInSomeBit;

impl Rule for DifferInSomeBit {
    fn name(&self) -> &'static str {
        "differ in some bit"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let inequality = |(place, term)| Some((place, lookup.inequality(cx.form, term)?));
        let (place, [theirs, own]) =
            lookup.residual.iter().enumerate().find_map(inequality).ok_or(OtherShape)?;
        let is_alone = lookup.residual.len() == 1 && lookup.kind == Kind::Exists;
        if is_alone || theirs.ty() != Type::Integer || lookup.residual[place].can_fail() {
            return Err(OtherShape);
        }
        if !matches!(lookup.kind, Kind::Exists | Kind::Min | Kind::Max) {
            return Err(Because("`<>` between two rows, under SUM or COUNT"));
        }
        let domains = [cx.domain(lookup.source, &lookup.own, &theirs)?, cx.domain(lookup.target, &[], &own)?];
        let (source, target) = domains[0].bounds.zip(domains[1].bounds).ok_or(OtherShape)?;
        let least = source.0.min(target.0);
        let bits = bits_for(source.1.max(target.1).abs_diff(least));
        if domains[0].size.is_some_and(|size| size <= 2 * bits) {
            return Err(OtherShape);
        }
        if bits > MAX_BITS {
            return Err(Because("the column in which the two rows must differ is too wide"));
        }
        let bit = |value: &Scalar, place: usize, is: i128| {
            let steps =
                [(Arithmetic::Subtract, least), (Arithmetic::Divide, 1 << place), (Arithmetic::Remainder, 2)];
            let bit = steps
                .into_iter()
                .fold(value.clone(), |value, (how, by)| value.arithmetic(how, Scalar::integer(by)));
            bit.compare(Comparison::Eq, Scalar::integer(is))
        };
        let mut residual = lookup.residual.clone();
        residual.remove(place);
        let select = lookup.select(cx.form, lookup.days, &residual);
        let each = (0..bits).flat_map(|place| {
            [0, 1].map(|is| select.and([bit(&theirs, place, is), bit(&own, place, 1 - is)]))
        });
        cx.fold_over(lookup, each.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND s.wide > t.wide AND s.n / 32 <> t.n / 32)";
        insta::assert_snapshot!(before_and_after(&DifferInSomeBit, sql).replace(" OR ", "\nOR "), @r"
        Exists(s2: s2.wide > t1.wide AND (s2.n / 32) <> (t1.n / 32))
        = ((((((t1.n / 32) - 0) / 1) % 2) = 1 AND Exists(s2: s2.wide > t1.wide AND ((((s2.n / 32) - 0) / 1) % 2) = 0))
        OR (((((t1.n / 32) - 0) / 1) % 2) = 0 AND Exists(s2: s2.wide > t1.wide AND ((((s2.n / 32) - 0) / 1) % 2) = 1))
        OR (((((t1.n / 32) - 0) / 2) % 2) = 1 AND Exists(s2: s2.wide > t1.wide AND ((((s2.n / 32) - 0) / 2) % 2) = 0))
        OR (((((t1.n / 32) - 0) / 2) % 2) = 0 AND Exists(s2: s2.wide > t1.wide AND ((((s2.n / 32) - 0) / 2) % 2) = 1))
        OR (((((t1.n / 32) - 0) / 4) % 2) = 1 AND Exists(s2: s2.wide > t1.wide AND ((((s2.n / 32) - 0) / 4) % 2) = 0))
        OR (((((t1.n / 32) - 0) / 4) % 2) = 0 AND Exists(s2: s2.wide > t1.wide AND ((((s2.n / 32) - 0) / 4) % 2) = 1)))
        ");
    }
}
