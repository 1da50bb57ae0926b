//! Aggregates, taken apart into sums and maxima of unsigned numbers.
//!
//! Whoever groups rows, by whatever means, has only those two folds to implement.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{Signed, Zero};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::{AggregateFunction, Type};

use crate::Value;
use crate::number::{Number, Ratio, Sum};
use crate::value::Form;

/// How the rows of a group are combined. Zero is neutral to both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fold {
    Sum,
    /// Of one bit, this is OR.
    Max,
}

/// An unsigned number in each row, to be folded over each group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub fold: Fold,
    pub bits: Vec<Wire>,
    /// Where this is clear, the row's number is zero whatever `bits` say.
    pub when: Wire,
}

impl Part {
    /// The number, in the rows where `valid` is set, and zero elsewhere.
    pub fn masked(&self, c: &mut Circuit, valid: Wire) -> Vec<Wire> {
        let kept = c.and(self.when, valid);
        word::mask(c, kept, &self.bits)
    }
}

/// The state of one aggregate in each row. A row may stand for one input row, or for many.
#[derive(Clone, Debug)]
pub struct Partial {
    function: AggregateFunction,
    /// The argument, for its encoding alone.
    argument: Value,
    /// The first part counts the rows that take part, or says whether there is one.
    pub parts: Vec<Part>,
}

impl Partial {
    /// The state of `function(argument)` over each row alone, or over no row where `when` is clear.
    /// `None` for percentiles, which have no small state.
    pub fn of_rows(
        c: &mut Circuit,
        function: AggregateFunction,
        argument: &Value,
        when: Wire,
    ) -> Option<Partial> {
        use AggregateFunction::*;
        argument.assert_rounded();
        let present = c.and(when, !argument.null);
        let tally = |fold| Part { fold, bits: vec![Wire::ONE], when: present };
        let (argument, parts) = match function {
            Count => (argument.clone(), vec![tally(Fold::Sum)]),
            Min | Max => {
                let argument =
                    if argument.ty() == Type::Double { argument.ordered(c).1 } else { argument.clone() };
                let (bits, mut help) = (argument.ordered(c).0, argument.wires());
                help.pop();
                // A date's fields, read as one number, grow with it. So the greatest are those of the greatest date.
                let numbers =
                    [help.split_off(bits.len()), bits].into_iter().rev().filter(|bits| !bits.is_empty());
                let part = |bits: Vec<Wire>| Part {
                    fold: Fold::Max,
                    bits: if function == Min { word::not(&bits) } else { bits },
                    when: present,
                };
                (argument, [tally(Fold::Max)].into_iter().chain(numbers.map(part)).collect())
            }
            Sum | Avg | Variance { .. } => {
                let addend = addend(c, argument, function == Sum);
                let Number { bits, low, .. } = addend.ratio(c).numerator;
                let wires = argument.without_derived_columns().wires();
                let is_zeroed = argument.is_zeroed() && wires[..wires.len() - 1].starts_with(&bits);
                let sum = |bits| Part { fold: Fold::Sum, bits, when: if is_zeroed { when } else { present } };
                let mut parts =
                    vec![tally(if function == Sum && low.is_zero() { Fold::Max } else { Fold::Sum })];
                parts.push(sum(bits.clone()));
                if !matches!(function, Sum | Avg) {
                    let excess = Number::unsigned(&bits);
                    parts.push(sum(excess.times(c, &excess).binary(c)));
                }
                (addend, parts)
            }
            PercentileDisc { .. } | PercentileCont { .. } => return None,
        };
        Some(Partial { function, argument, parts })
    }

    /// The state of groups, given the fold of each part. It can be folded again.
    pub fn with_totals(&self, totals: Vec<Vec<Wire>>) -> Partial {
        let part = |(part, mut bits): (&Part, Vec<Wire>)| {
            // A greatest value keeps its encoding, even if the caller has dropped high bits that are zero.
            if part.fold == Fold::Max {
                bits.resize(bits.len().max(part.bits.len()), Wire::ZERO);
            }
            Part { fold: part.fold, bits, when: Wire::ONE }
        };
        Partial { parts: self.parts.iter().zip(totals).map(part).collect(), ..self.clone() }
    }

    /// The aggregate's value.
    pub fn finish(&self, c: &mut Circuit) -> Value {
        use AggregateFunction::*;
        let totals: Vec<Vec<Wire>> = self.parts.iter().map(|part| part.masked(c, Wire::ONE)).collect();
        let (count, is_empty) = (Number::unsigned(&totals[0]), !word::any(c, &totals[0]));
        match self.function {
            Count => Value::exact(Type::Integer, count),
            Min | Max => {
                let bits = totals[1..].concat().into_iter().map(|bit| bit.inverted_if(self.function == Min));
                self.argument.with_wires(&bits.chain([is_empty]).collect::<Vec<_>>())
            }
            Sum | Avg => self.total(c, &count, &Number::unsigned(&totals[1])).with_null(is_empty),
            Variance { sample } => {
                let variance =
                    self.variance(c, &count, [1, 2].map(|part| Number::unsigned(&totals[part])), sample);
                Value::double(variance).with_null(count.is_below(c, &(1 + u8::from(sample)).into()))
            }
            PercentileDisc { .. } | PercentileCont { .. } => {
                unreachable!("a percentile has no partial state")
            }
        }
    }

    /// The sum or the mean. `excess` is the sum of what the rows have over their least value.
    fn total(&self, c: &mut Circuit, count: &Number, excess: &Number) -> Value {
        let one = self.argument.ratio(c);
        let sum = Sum::of(excess).plus(count, one.numerator.low.clone()).finish(c);
        // Terms of one sign cannot cancel.
        let least = if one.low.is_negative() { i64::MIN } else { one.least };
        let total = Ratio::new(sum.clone(), one.unit).no_smaller_than(least);
        match (self.function, self.argument.ty()) {
            (AggregateFunction::Avg, _) => {
                Value::double(total.over(count.clone()).bounded(one.low, one.high))
            }
            (_, Type::Double) => Value::double(total),
            (_, ty) => Value::exact(ty, sum),
        }
    }

    /// `(n * squares - sum^2) / (n * (n - 1))`. Moving all values alike does not change it.
    fn variance(&self, c: &mut Circuit, count: &Number, [sum, squares]: [Number; 2], sample: bool) -> Ratio {
        let one = self.argument.ratio(c);
        let spread = Sum::default().plus_product(c, count, &squares, 1).plus_product(c, &sum, &sum, -1);
        let spread = spread.finish_within(c, BigInt::zero(), &count.high * &squares.high);
        let unit = one.unit.pow(2);
        let pairs = Sum::default().plus_product(c, count, count, 1).plus(count, -i8::from(sample));
        let pairs = pairs.finish_within(c, BigInt::zero(), count.high.pow(2));
        let most = one.numerator.span().pow(2).div_ceil(&unit);
        Ratio::new(spread, unit).over(pairs).bounded(BigInt::zero(), most)
    }
}

/// The argument as one number over a public denominator. A sum is counted from zero if it can be,
/// which saves counting its rows.
fn addend(c: &mut Circuit, argument: &Value, is_sum: bool) -> Value {
    if let Form::Ratio(_) = argument.form {
        return argument.ordered(c).1;
    }
    let number = argument.number(c);
    let (low, high) = argument.extremes(&number);
    let from = if is_sum && !low.is_negative() && number.low.is_positive() {
        BigInt::zero()
    } else {
        number.low.clone()
    };
    Value::exact(argument.ty(), number.within(c, from, high))
}
