//! Conditions as linear inequalities, so that a date window is known however it was spelled.

use std::collections::BTreeMap;

use trefoil_operators::dated::Interval;
use trefoil_sql::{Arithmetic, Comparison, Constant, Function, Scalar, Type};

/// A sum of terms with whole coefficients. A term that cancels stays, since it may still be NULL.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Linear {
    pub terms: BTreeMap<Scalar, i128>,
    pub constant: i128,
}

/// Larger constants are left as terms, so that no sum of constants can overflow.
const LARGEST_CONSTANT: u128 = 1 << 64;

impl Linear {
    /// A whole number or a date, as a sum.
    pub fn of(scalar: &Scalar) -> Option<Linear> {
        matches!(scalar.ty(), Type::Integer | Type::Date).then(|| {
            let mut sum = Linear::default();
            sum.add(scalar, 1);
            sum
        })
    }

    fn add(&mut self, scalar: &Scalar, sign: i128) {
        match scalar {
            Scalar::Arithmetic(operator @ (Arithmetic::Add | Arithmetic::Subtract), left, right) => {
                self.add(left, sign);
                self.add(right, if *operator == Arithmetic::Add { sign } else { -sign });
            }
            Scalar::Literal(Constant::Number(number), _) if number.unsigned_abs() <= LARGEST_CONSTANT => {
                self.constant += sign * number;
            }
            _ => *self.terms.entry(scalar.clone()).or_default() += sign,
        }
    }

    /// The term and the constant, if the sum is `term + constant`.
    pub fn as_shifted(&self) -> Option<(&Scalar, i128)> {
        let (term, &coefficient) = self.terms.first_key_value()?;
        (self.terms.len() == 1 && coefficient == 1).then_some((term, self.constant))
    }

    /// `a` and `b`, if the sum is `a - b + constant`.
    pub fn as_difference(&self) -> Option<(&Scalar, &Scalar)> {
        match self.terms.iter().collect::<Vec<_>>()[..] {
            [(a, 1), (b, -1)] | [(b, -1), (a, 1)] => Some((a, b)),
            _ => None,
        }
    }

    /// The terms that `is_taken` says yes to, and the others with the constant.
    pub fn split(&self, mut is_taken: impl FnMut(&Scalar) -> bool) -> (Linear, Linear) {
        let (taken, left) = self.terms.clone().into_iter().partition(|(term, _)| is_taken(term));
        (Linear { terms: taken, constant: 0 }, Linear { terms: left, constant: self.constant })
    }

    /// The conditions that the sum is not NULL.
    pub fn is_present(&self) -> Vec<Scalar> {
        self.terms.keys().map(|term| !term.clone().is_null()).collect()
    }

    /// The sum with every sign changed.
    pub fn negated(&self) -> Linear {
        Linear {
            terms: self.terms.iter().map(|(term, factor)| (term.clone(), -factor)).collect(),
            constant: -self.constant,
        }
    }

    /// The sum as an integer, in which a date counts as its days.
    pub fn to_scalar(&self) -> Scalar {
        self.terms.iter().fold(Scalar::integer(self.constant), |sum, (term, &coefficient)| {
            let term = days_of(term.clone());
            match coefficient {
                1 => sum.arithmetic(Arithmetic::Add, term),
                -1 => sum.arithmetic(Arithmetic::Subtract, term),
                _ => sum.arithmetic(
                    Arithmetic::Add,
                    term.arithmetic(Arithmetic::Multiply, Scalar::integer(coefficient)),
                ),
            }
        })
    }

    /// The sum with `value` in place of `term`, whose coefficient is 1 or -1.
    pub fn with_term_as(&self, term: &Scalar, value: &Scalar) -> Linear {
        let mut sum = self.clone();
        if let Some(sign) = sum.terms.remove(term) {
            sum.add(value, sign);
        }
        sum
    }

    /// The condition that the sum is not negative. Of a term that cancels, it only asks that it is not NULL.
    pub fn at_least_zero(&self) -> Scalar {
        let (cancelled, rest) = self.split(|term| self.terms[term] == 0);
        let (mut above, mut below) = rest.split(|term| rest.terms[term] > 0);
        above.constant = std::mem::take(&mut below.constant);
        below.terms.values_mut().for_each(|coefficient| *coefficient = -*coefficient);
        let bound = above.to_scalar().compare(Comparison::Ge, below.to_scalar());
        Scalar::all(cancelled.terms.into_keys().map(|term| !term.is_null()).chain([bound]))
    }

    /// The sum that is zero just when `condition` is true. `ABS(x) = 1` has none.
    pub fn equation(condition: &Scalar) -> Option<Linear> {
        let [zero, opposite] = <[Linear; 2]>::try_from(Linear::inequalities(condition)?).ok()?;
        (opposite == zero.negated()).then_some(zero)
    }

    /// Sums that are all at least zero just when `condition` is true.
    pub fn inequalities(condition: &Scalar) -> Option<Vec<Linear>> {
        let (comparison, left, right) = match condition {
            Scalar::Compare(comparison, left, right) => (*comparison, &**left, &**right),
            Scalar::Not(opposite) => match &**opposite {
                Scalar::Compare(comparison, left, right) => (comparison.negated()?, &**left, &**right),
                _ => return None,
            },
            _ => return None,
        };
        match comparison {
            Comparison::Le => at_most(left, right, 0),
            Comparison::Lt => at_most(left, right, 1),
            Comparison::Ge => at_most(right, left, 0),
            Comparison::Gt => at_most(right, left, 1),
            Comparison::Eq => Some([at_most(left, right, 0)?, at_most(right, left, 0)?].concat()),
            Comparison::Ne | Comparison::NotDistinct => None,
        }
    }
}

/// `low + margin <= high`.
fn at_most(low: &Scalar, high: &Scalar, margin: i128) -> Option<Vec<Linear>> {
    let mut slack = Linear::of(high)?;
    slack.constant -= margin;
    let less = |term: &Scalar, sign: i128| {
        let mut slack = slack.clone();
        slack.add(term, sign);
        slack
    };
    Some(match low {
        Scalar::Call(Function::Abs, of) => vec![less(&of[0], -1), less(&of[0], 1)],
        _ => vec![less(low, -1)],
    })
}

/// An integer as it is, and a date as its days.
pub fn days_of(scalar: Scalar) -> Scalar {
    match scalar.ty() {
        Type::Date => {
            scalar.arithmetic(Arithmetic::Subtract, Scalar::Literal(Constant::Number(0), Type::Date))
        }
        _ => scalar,
    }
}

/// What `a - b` must be for `condition` to be true, if the condition says nothing else.
pub fn difference(condition: &Scalar, a: &Scalar, b: &Scalar) -> Option<Interval> {
    Linear::inequalities(condition)?.iter().try_fold(Interval::ALL, |interval, slack| {
        let bound = match slack.as_difference()? {
            pair if pair == (a, b) => Interval { low: Some(-slack.constant), high: None },
            pair if pair == (b, a) => Interval { low: None, high: Some(slack.constant) },
            _ => return None,
        };
        Some(interval.and(bound))
    })
}

/// The conditions that `a - b` lies in `interval`.
pub fn difference_in(interval: Interval, a: &Scalar, b: &Scalar) -> Vec<Scalar> {
    let difference = a.clone().arithmetic(Arithmetic::Subtract, b.clone());
    let bounds = [(Comparison::Ge, interval.low), (Comparison::Le, interval.high)];
    bounds
        .into_iter()
        .filter_map(|(how, bound)| Some(difference.clone().compare(how, Scalar::integer(bound?))))
        .collect()
}
