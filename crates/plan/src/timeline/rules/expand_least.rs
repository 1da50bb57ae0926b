//! A bound on the `LEAST` or `GREATEST` of two rows' values, which is the usual way to write an overlap.

use trefoil_sql::{Comparison, Function, Scalar};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Form;
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::Lookup;

/// `LEAST(a, b) >= c` is `a >= c AND b >= c`, where a NULL `a` or `b` is passed over. Likewise `GREATEST(a, b) <= c`.
pub struct ExpandLeast;

impl Rule for ExpandLeast {
    fn name(&self) -> &'static str {
        "expand LEAST"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let expanded = |(place, term)| Some((place, ways_to_hold(cx.form, term)?));
        let (place, ways) = lookup.residual.iter().enumerate().find_map(expanded).ok_or(OtherShape)?;
        let mut residual = lookup.residual.clone();
        residual.remove(place);
        let select = lookup.select(cx.form, lookup.days, &residual);
        cx.fold_over(lookup, ways.into_iter().map(|terms| select.and(terms)).collect())
    }
}

/// The ways, no two of them at once, in which such a bound holds.
fn ways_to_hold(form: &Form, bound: &Scalar) -> Option<Vec<Vec<Scalar>>> {
    if bound.can_fail() {
        return None;
    }
    let [slack] = <[Linear; 1]>::try_from(Linear::inequalities(bound)?).ok()?;
    let choices = slack.terms.iter().filter_map(|(term, coefficient)| match (term, coefficient) {
        (Scalar::Call(Function::Least, of), 1) | (Scalar::Call(Function::Greatest, of), -1) => {
            Some((term, *coefficient, <&[Scalar; 2]>::try_from(&of[..]).ok()?))
        }
        _ => None,
    });
    let are_dates =
        |both: &[Scalar; 2]| !form.is_date_nullable && both.iter().all(|value| form.date_of(value).is_some());
    let (term, sign, both @ [a, b]) =
        choices.filter(|(term, ..)| form.free(term).len() > 1).min_by_key(|(.., both)| !are_dates(both))?;
    let holds = |choice: &Scalar| slack.with_term_as(term, choice).at_least_zero();
    // Which of two dates is chosen is a window of days, and that costs less than a second predicate.
    if are_dates(both) {
        let is_a = a.clone().compare(if sign > 0 { Comparison::Le } else { Comparison::Ge }, b.clone());
        return Some(vec![vec![holds(b), form.not_true(is_a.clone())], vec![holds(a), is_a]]);
    }
    let alone = [(a, b), (b, a)].into_iter().filter(|(_, other)| !form.is_never_null(other));
    let alone = alone.map(|(choice, other)| vec![holds(choice), other.clone().is_null()]);
    Some([vec![holds(a), holds(b)]].into_iter().chain(alone).collect())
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
