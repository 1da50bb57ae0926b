//! Predicates on any function of one sum of both rows' columns, such as `FLOOR((visit - birth) / 365.25) >= 65`.

use trefoil_sql::Scalar;

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::bands::{bands, follows_sum, sum_in};
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::is_true;

/// `Fold(s: p(d)) = Fold(s: a <= d <= b) + Fold(s: c <= d <= e) + ...`, where `d` is the sum, the [`bands`] are those in
/// which `p` holds, and `+` is the fold's own operation.
pub struct FunctionOfSum {
    pub max_bands: usize,
}

impl Rule for FunctionOfSum {
    fn name(&self) -> &'static str {
        "function of a sum"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let is_sum = |slack: &Linear| slack.terms.keys().all(|term| cx.form.free(term).len() <= 1);
        let is_plain = |term: &Scalar| {
            Linear::inequalities(term).is_some_and(|slacks| slacks.iter().all(is_sum))
                || matches!(term, Scalar::IsNull(of) if sum_in(cx.form, of) == Some(of))
        };
        let mut sums = lookup.residual.iter().filter(|term| !is_plain(term)).filter_map(|term| {
            sum_in(cx.form, term).filter(|sum| follows_sum(term, sum) && *term != !(*sum).clone().is_null())
        });
        let sum = sums.next().ok_or(OtherShape)?;
        let (tests, others): (Vec<_>, Vec<_>) =
            lookup.residual.iter().cloned().partition(|term| follows_sum(term, sum));
        let mut held =
            bands(cx.form, cx.domains, &is_true(Scalar::all(tests)), &lookup.own).ok_or(OtherShape)?;
        held.retain(|(_, holds)| *holds == Scalar::TRUE);
        if held.len() > self.max_bands {
            return Err(OtherShape);
        }
        let select = lookup.select(cx.form, lookup.days, &others);
        cx.fold_over(lookup, held.into_iter().map(|(band, _)| select.and(band)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND FLOOR((t.d - s.d) / 365.25) IN (1, 2))";
        let rewritten = before_and_after(&FunctionOfSum { max_bands: 1 }, sql);
        insta::assert_snapshot!(rewritten.lines().last().unwrap(), @"= Exists(s2: (t1.date - s2.date) >= 366 AND (t1.date - s2.date) <= 1095)");
    }
}
