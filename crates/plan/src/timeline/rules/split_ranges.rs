//! A predicate that holds in several ranges of one difference, such as `ABS(a - b) >= 7` or `NOT BETWEEN`.

use std::collections::BTreeSet;

use trefoil_operators::dated::Interval;
use trefoil_sql::{Arithmetic, Comparison, Constant, Function, Scalar, simplify};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Form;
use crate::timeline::logical::linear::{Linear, difference_in};
use crate::timeline::logical::lookup::Lookup;

const MAX_RANGES: usize = 12;

/// `Fold(s: p(d)) = Fold(s: a <= d <= b) + Fold(s: c <= d <= e) + ...`, where `d` is a sum of both rows' columns, the
/// ranges are those in which `p` holds, and `+` is the fold's own operation. No row is in two of them.
pub struct SplitRanges;

impl Rule for SplitRanges {
    fn name(&self) -> &'static str {
        "split into ranges"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let ranged = |(place, term): (usize, &Scalar)| {
            let is_sum = |slack: &Linear| slack.terms.keys().all(|term| cx.form.free(term).len() <= 1);
            let is_range = Linear::inequalities(term).is_some_and(|slacks| slacks.iter().all(is_sum));
            let is_plain = is_range || lookup.inequality(cx.form, term).is_some();
            if is_plain || term.can_fail() { None } else { Some((place, ranges(cx.form, term)?)) }
        };
        let (place, (sum, ranges)) = lookup.residual.iter().enumerate().find_map(ranged).ok_or(OtherShape)?;
        let mut residual = lookup.residual.clone();
        residual.remove(place);
        let select = lookup.select(cx.form, lookup.days, &residual).and([!sum.clone().is_null()]);
        let within = |range: Interval| select.and(difference_in(range, &sum, &Scalar::integer(0)));
        cx.fold_over(lookup, ranges.into_iter().map(within).collect())
    }
}

/// The one sum through which `condition` reads its rows, and the ranges of it in which the condition is true.
fn ranges(form: &Form, condition: &Scalar) -> Option<(Scalar, Vec<Interval>)> {
    let mut tests = Tests::default();
    tests.at(condition, 0)?;
    let starts: BTreeSet<i128> = tests.edges.iter().flat_map(|&edge| [edge, edge + 1]).collect();
    let (mut ranges, mut low, mut held) = (Vec::new(), None, tests.holds(condition, starts.first()? - 1)?);
    for start in starts {
        match (held, tests.holds(condition, start)?) {
            (true, false) => ranges.push(Interval { low, high: Some(start - 1) }),
            (false, true) => low = Some(start),
            _ => continue,
        }
        held = !held;
    }
    ranges.extend(held.then_some(Interval { low, high: None }));
    let sum = tests.sum?;
    let is_plain = sum.terms.iter().all(|(term, &factor)| factor != 0 && form.free(term).len() <= 1);
    (is_plain && ranges.len() <= MAX_RANGES).then(|| (sum.to_scalar(), ranges))
}

/// The tests of one sum that a condition is made of.
#[derive(Default)]
struct Tests {
    /// The sum, with no constant.
    sum: Option<Linear>,
    /// The values of it at which the two sides of some test are equal.
    edges: BTreeSet<i128>,
}

impl Tests {
    fn holds(&mut self, condition: &Scalar, value: i128) -> Option<bool> {
        Some(simplify(self.at(condition, value)?).as_number()? != 0)
    }

    /// The condition, as constants, where the sum has this value.
    fn at(&mut self, condition: &Scalar, value: i128) -> Option<Scalar> {
        let mut each =
            |terms: &[Scalar]| terms.iter().map(|term| self.at(term, value)).collect::<Option<Vec<_>>>();
        Some(match condition {
            Scalar::And(terms) => Scalar::And(each(terms)?),
            Scalar::Or(terms) => Scalar::Or(each(terms)?),
            Scalar::Not(opposite) => !self.at(opposite, value)?,
            Scalar::InList(of, list) => {
                let is = |item: &Constant| {
                    (**of).clone().compare(Comparison::Eq, Scalar::Literal(item.clone(), of.ty()))
                };
                Scalar::any(each(&list.iter().map(is).collect::<Vec<_>>())?)
            }
            Scalar::Compare(Comparison::NotDistinct, ..) => return None,
            Scalar::Compare(how, left, right) if let Scalar::Call(Function::Abs, of) = &**left => {
                let bound = right.as_number()?;
                let size = self.value_of(&of[0], &[-bound, bound], value)?.checked_abs()?;
                Scalar::integer(size).compare(*how, Scalar::integer(bound))
            }
            Scalar::Compare(how, left, right) => {
                Linear::of(left)?;
                let difference = (**left).clone().arithmetic(Arithmetic::Subtract, (**right).clone());
                Scalar::integer(self.value_of(&difference, &[0], value)?).compare(*how, Scalar::integer(0))
            }
            _ => return None,
        })
    }

    /// What `scalar` is where the sum has this value. It is compared with the `bounds`.
    fn value_of(&mut self, scalar: &Scalar, bounds: &[i128], value: i128) -> Option<i128> {
        let own = Linear::of(scalar)?;
        let sum = self.sum.get_or_insert_with(|| Linear { constant: 0, ..own.clone() });
        let sign =
            if own.terms == sum.terms { 1 } else { (own.negated().terms == sum.terms).then_some(-1)? };
        for bound in bounds {
            self.edges.insert(i64::try_from(bound.checked_sub(own.constant)?).ok().map(i128::from)? * sign);
        }
        Some(sign * value + own.constant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND ABS(s.d - t.d) >= 7)";
        insta::assert_snapshot!(before_and_after(&SplitRanges, sql), @r"
        Exists(s2: Abs((s2.date - t1.date)) >= 7)
        = (Exists(s2: (((0 - (t1.date - 1970-01-01)) + (s2.date - 1970-01-01)) - 0) <= -7) OR Exists(s2: (((0 - (t1.date - 1970-01-01)) + (s2.date - 1970-01-01)) - 0) >= 7))
        ");
    }
}
