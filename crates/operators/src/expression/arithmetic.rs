//! Arithmetic and casts. Whether the result is NULL is the caller's business.

use num_bigint::BigInt;
use num_traits::{One, Signed, ToPrimitive, Zero};
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::{Arithmetic, Constant, Scalar, Type};

use super::Evaluator;
use crate::Value;
use crate::number::{Number, Ratio, power_of_ten};
use crate::value::MAX_LISTED;
use crate::value::Set;

/// Repeated squaring doubles a range's width each time. Past this it is cut, and checked instead.
const MAX_BITS: usize = 384;

/// The same for the unit of a fraction, which cannot be cut. A longer one is an error in every row.
const MAX_UNIT_BITS: u64 = 1000;

/// The longest list that a product becomes.
const MAX_MULTIPLES: u16 = 64;
/// The same for one that could not be listed otherwise, such as `code * 1000`.
const MAX_SPARSE_MULTIPLES: u16 = 1 << 12;

impl Evaluator<'_> {
    pub(super) fn arithmetic(&mut self, operator: Arithmetic, left: &Value, right: &Value) -> Value {
        let ty = operator.result(left.ty(), right.ty());
        if ty == Type::Double {
            let (left, right) = (left.bounded_ratio(self.c), right.bounded_ratio(self.c));
            let ratio = self.on_ratios(operator, &left, &right);
            return Value::double(self.limited_ratio(ratio));
        }
        let (a, b) = (left.number(self.c), right.number(self.c));
        if let (Arithmetic::Add | Arithmetic::Subtract, Some(step)) = (operator, b.as_constant()) {
            let step = if operator == Arithmetic::Add { step.clone() } else { -step };
            if let Some(listed) =
                left.with_entries_offset(&step).filter(|_| ty == Type::Integer && left.ty() == ty)
            {
                return listed;
            }
            let (low, high) = left.extremes(&a);
            return Value::exact(ty, a.offset(step.clone()))
                .restricted(&Set::between(low + &step, high + step));
        }
        let (a, b) = (left.shortened().number(self.c), right.shortened().number(self.c));
        let ((a_low, a_high), (b_low, b_high)) = (left.extremes(&a), right.extremes(&b));
        if let Some(multiples) = few_multiples(ty, &a, &b).filter(|_| operator == Arithmetic::Multiply) {
            return multiples;
        }
        let number = match operator {
            Arithmetic::Add => a.plus(self.c, &b),
            Arithmetic::Subtract => a.minus(self.c, &b),
            Arithmetic::Multiply => a.times(self.c, &b),
            Arithmetic::Divide | Arithmetic::Remainder => self.divide(operator, &a, &b),
        };
        let value = Value::exact(ty, self.limited(number));
        // A filter may have raised the operands' least values, which their ranges do not show.
        match operator {
            Arithmetic::Add => value.between(a_low + b_low, a_high + b_high),
            Arithmetic::Subtract => value.between(a_low - b_high, a_high - b_low),
            Arithmetic::Multiply if !a_low.is_negative() && !b_low.is_negative() => {
                value.between(a_low * b_low, a_high * b_high)
            }
            Arithmetic::Divide if !a_low.is_negative() && b_low.is_positive() => {
                value.between(a_low / b_high, a_high / b_low)
            }
            _ => value,
        }
    }

    fn on_ratios(&mut self, operator: Arithmetic, left: &Ratio, right: &Ratio) -> Ratio {
        match operator {
            Arithmetic::Add => left.plus(self.c, right, 1),
            Arithmetic::Subtract => left.plus(self.c, right, -1),
            Arithmetic::Multiply => left.times(self.c, right),
            Arithmetic::Divide => {
                self.check_divisor(&right.numerator);
                left.divided_by(self.c, right)
            }
            Arithmetic::Remainder => unreachable!("only exact numbers have a remainder"),
        }
    }

    /// The quotient is cut toward zero, so the remainder has the dividend's sign.
    fn divide(&mut self, operator: Arithmetic, dividend: &Number, divisor: &Number) -> Number {
        self.check_divisor(divisor);
        let (negative, dividend) = dividend.sign_and_size(self.c);
        let (flips, divisor) = divisor.sign_and_size(self.c);
        let (quotient, remainder) = dividend.divided(self.c, &divisor);
        if operator == Arithmetic::Remainder {
            return remainder.negated_if(self.c, negative);
        }
        let negative = self.c.xor(negative, flips);
        quotient.negated_if(self.c, negative)
    }

    /// The integer `quotient` of two operands. From `most` on it may be any number that is no less, so a long
    /// division needs only its last steps.
    pub(super) fn quotient_up_to(&mut self, quotient: &Scalar, operands: &[Value; 2], most: i128) -> Value {
        let [dividend, divisor] = operands.each_ref().map(|operand| operand.number(self.c));
        let width = BigInt::from(most).bits() as usize;
        let are_natural = most > 0 && !dividend.low.is_negative() && divisor.low.is_positive();
        if !are_natural || divisor.as_constant().is_some() || dividend.high.bits() as usize <= width {
            return self.apply(quotient, operands);
        }
        let null = self.c.or(operands[0].null, operands[1].null);
        Value::exact(Type::Integer, dividend.divided_up_to(self.c, &divisor, width)).with_null(null)
    }

    pub(super) fn check_divisor(&mut self, divisor: &Number) {
        let is_zero = divisor.equals(self.c, &Number::constant(0));
        self.raise("division by zero", is_zero);
    }

    pub(super) fn check_square(&mut self, square: &Ratio) {
        let negative = square.numerator.is_below(self.c, &BigInt::zero());
        self.raise("cannot take square root of a negative number", negative);
    }

    fn limited_ratio(&mut self, ratio: Ratio) -> Ratio {
        if ratio.unit.bits() > MAX_UNIT_BITS {
            self.raise("a number is out of range", Wire::ONE);
            return Ratio::constant(0, 0);
        }
        let most = BigInt::one() << MAX_BITS;
        let most_units = &most * &ratio.unit * ratio.divisor.positive_range().1;
        let (numerator, is_inside) = clamped(self.c, &ratio.numerator, -&most_units, most_units);
        self.raise("a number is out of range", !is_inside);
        if is_inside == Wire::ONE {
            return ratio;
        }
        Ratio::new(numerator, ratio.unit).over(ratio.divisor).no_smaller_than(ratio.least)
    }

    /// See [`trefoil_sql::Function::Short`].
    pub(super) fn short(&mut self, value: &Value) -> Value {
        let (number, most) = (value.number(self.c), BigInt::from(999_999_999_999_999_i64));
        let (number, is_inside) = clamped(self.c, &number, -&most, most);
        self.raise(
            "a double precision of more than 15 digits is not supported here; cast it to NUMERIC",
            !is_inside,
        );
        if is_inside == Wire::ONE { value.clone() } else { Value::exact(value.ty(), number) }
    }

    /// See [`trefoil_sql::Function::HasMinus`].
    pub(super) fn has_minus(&mut self, value: &Value) -> Value {
        let number = value.ratio(self.c).numerator;
        let is_zero = number.equals(self.c, &Number::constant(0));
        self.raise(
            "the text of a double precision that may be -0 is not supported here; cast it to BIGINT",
            is_zero,
        );
        Value::boolean(number.is_below(self.c, &BigInt::zero()))
    }

    fn limited(&mut self, number: Number) -> Number {
        let most = BigInt::one() << MAX_BITS;
        let (number, is_inside) = clamped(self.c, &number, -&most, most);
        self.raise("a number is out of range", !is_inside);
        number
    }
}

/// A number of few values times a positive constant, as a list. `band * 10` then makes no more groups than `band`.
fn few_multiples(ty: Type, a: &Number, b: &Number) -> Option<Value> {
    let (number, factor) =
        b.as_constant().map(|factor| (a, factor)).or_else(|| Some((b, a.as_constant()?)))?;
    let is_sparse = ty == Type::Integer && number.span() * factor >= MAX_LISTED.into();
    let most = if is_sparse { MAX_SPARSE_MULTIPLES } else { MAX_MULTIPLES };
    let span = number.span().to_u16().filter(|span| (1..most).contains(span) && *factor > BigInt::one())?;
    let multiple = |step: u16| Some(Constant::Number(((&number.low + step) * factor).to_i128()?));
    Some(Value::dictionary(ty, &number.bits, (0..=span).map(multiple).collect::<Option<_>>()?))
}

/// The number in the rows where it lies from `low` to `high`, and those rows.
pub(super) fn clamped(c: &mut Circuit, number: &Number, low: BigInt, high: BigInt) -> (Number, Wire) {
    let (is_low, is_not_high) = (number.is_below(c, &low), number.is_below(c, &(&high + 1)));
    let [low, high] = [&number.low, &number.high].map(|end| end.clamp(&low, &high).clone());
    (number.within(c, low, high), c.xor(is_not_high, is_low))
}

pub(super) fn absolute(c: &mut Circuit, value: &Value) -> Value {
    if value.ty() != Type::Double {
        return Value::exact(value.ty(), value.number(c).sign_and_size(c).1);
    }
    Value::double(value.ratio(c).sign_and_size(c).1)
}

/// The float that `round` makes. That of an integer is an integer.
pub(super) fn nearest_float(
    c: &mut Circuit,
    value: &Value,
    round: fn(&Ratio, &mut Circuit) -> Ratio,
) -> Value {
    let exact = value.bounded_ratio(c);
    let float = round(&exact, c);
    match value.ty() {
        Type::Integer if float == exact => value.clone(),
        Type::Integer => Value::exact(Type::Integer, float.floor(c)),
        _ => Value::double(float),
    }
}

/// To any type but text.
pub(super) fn cast(c: &mut Circuit, value: &Value, ty: Type) -> Value {
    match ty {
        Type::Boolean => Value::boolean(!value.ratio(c).numerator.equals(c, &Number::constant(0))),
        Type::Double => Value::double(value.bounded_ratio(c)),
        _ => {
            let (ratio, scale) = (value.bounded_ratio(c), ty.scale().unwrap_or(0));
            let unit = power_of_ten(scale);
            Value::exact(ty, ratio.round(c, scale)).between(&ratio.low * &unit, &ratio.high * &unit)
        }
    }
}
