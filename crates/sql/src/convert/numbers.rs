//! Arithmetic, rounding, and casts to numbers.
//!
//! What SQL calls a number's type is kept apart from how the tree holds it. `EXTRACT(YEAR ...)` is a `numeric`,
//! so dividing it keeps the fraction, but it is held as an integer and costs no more than one.

use super::typed::{MAX_SCALE, compare, exactly, unify};
use super::*;
use Arithmetic::{Add, Divide, Multiply, Remainder, Subtract};

/// A power up to this one is written out as a product.
const MAX_MULTIPLIED_POWER: i128 = 8;

/// A quotient of two logarithms is rounded to these digits, so that `LOG(1000)` is exactly 3.
const LOG_DIGITS: u8 = 17;

/// PostgreSQL's type of a number. Two numbers have the later of their types in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum NumberType {
    /// Also `smallint`.
    Integer,
    BigInt,
    /// An integer column that USING has merged with another kind of number. It is an integer if it is named with
    /// its table, and otherwise it is not; by now the two cannot be told apart.
    Merged,
    /// A `numeric` that has, in every row, as many digits after its point as the tree holds.
    Numeric,
    /// A `numeric` whose digits after the point PostgreSQL decides row by row.
    VaryingNumeric,
    /// `double precision`, and `real`.
    Float,
}

impl NumberType {
    /// The type of a number of which only the tree's type is known.
    pub(super) fn of(ty: Type) -> Option<NumberType> {
        match ty {
            Type::Integer => Some(NumberType::Integer),
            Type::Decimal { .. } => Some(NumberType::Numeric),
            Type::Double => Some(NumberType::VaryingNumeric),
            _ => None,
        }
    }

    pub(super) fn is_integer(self) -> bool {
        self <= NumberType::Merged
    }

    /// The type of an average, or of a quotient that is not of integers.
    pub(super) fn of_quotient(self) -> NumberType {
        self.max(NumberType::VaryingNumeric)
    }

    /// The type of `function(self)`, for a function that exists only for `numeric` and `double precision`.
    /// PostgreSQL gives an integer to the second.
    fn of_result(self, of_numeric: NumberType) -> NumberType {
        if self.is_integer() || self == NumberType::Float { NumberType::Float } else { of_numeric }
    }
}

/// A number, and its type in SQL.
#[derive(Clone, Debug)]
pub(super) struct Number {
    pub(super) scalar: Scalar,
    pub(super) ty: NumberType,
}

impl From<Number> for Typed {
    fn from(number: Number) -> Typed {
        Typed { scalar: number.scalar, kind: Kind::Number(number.ty) }
    }
}

pub(super) fn call(name: &str, mut arguments: Vec<Typed>) -> Result<Number> {
    if matches!(name, "round" | "trunc" | "as numeric") && arguments.len() == 2 {
        let digits = arguments.remove(1).constant()?;
        let [value] = exactly(arguments)?;
        return with_digits(value.number()?.scalar, digits, name == "trunc");
    }
    if arguments.len() == 2 {
        let [left, right] = exactly(arguments)?;
        let (left, right) = (left.like(&right)?, right);
        let right = right.like(&left)?;
        return binary(name, left.number()?, right.number()?);
    }
    let [value] = exactly(arguments)?;
    let integer = if name == "as bigint" { NumberType::BigInt } else { NumberType::Integer };
    let scalar = match (name, value.kind, value.scalar.ty()) {
        ("as integer" | "as bigint", _, Type::Boolean) => value.scalar.cast(Type::Integer),
        ("as integer" | "as bigint", Kind::Plain, Type::Text) => {
            Scalar::Call(Function::ReadInteger, vec![value.scalar])
        }
        ("as integer" | "as bigint", ..) => value.number()?.nearest_integer(),
        _ => return unary(name, value.number()?),
    };
    Ok(Number { scalar, ty: integer })
}

fn binary(name: &str, left: Number, right: Number) -> Result<Number> {
    match name {
        "+" => left.arithmetic(Add, right),
        "-" => left.arithmetic(Subtract, right),
        "*" => left.arithmetic(Multiply, right),
        "/" => left.arithmetic(Divide, right),
        "%" | "mod" => left.arithmetic(Remainder, right),
        "power" | "pow" => power(left, right),
        "log" => Ok(Number { scalar: logarithm(left.scalar, right.scalar), ty: NumberType::VaryingNumeric }),
        _ => Err(SqlError::unsupported(format!("{name} of two numbers"))),
    }
}

fn unary(name: &str, number: Number) -> Result<Number> {
    let Number { scalar: value, ty } = number.clone();
    let (whole, inexact) = (ty.of_result(NumberType::Numeric), ty.of_result(NumberType::VaryingNumeric));
    let (scalar, ty) = match name {
        "negate" => (negate(value), ty),
        "abs" => (Scalar::Call(Function::Abs, vec![value]), ty),
        "sign" => (sign(value)?, whole),
        "floor" => (floor(value), whole),
        "ceil" | "ceiling" => (negate(floor(negate(value))), whole),
        "trunc" => (truncate(value)?, whole),
        "round" => (number.nearest_integer(), whole),
        "sqrt" => (square_root(value), inexact),
        "ln" => (Scalar::Call(Function::Ln, vec![value]), inexact),
        "exp" => (Scalar::Call(Function::Exp, vec![value]), inexact),
        "log" | "log10" => (logarithm(Scalar::integer(10), value), inexact),
        "as double" => (value, NumberType::Float),
        "as numeric" if value.ty() == Type::Integer => (value, NumberType::Numeric),
        "as numeric" => (value, ty.min(NumberType::VaryingNumeric)),
        _ => return Err(SqlError::unsupported(format!("{name} of one number"))),
    };
    Ok(Number { scalar, ty })
}

impl Number {
    /// `self <operator> other`.
    pub(super) fn arithmetic(self, operator: Arithmetic, other: Number) -> Result<Number> {
        let ty = self.ty.max(other.ty);
        // `x / 10 * 10` is then as cheap to group by as `x`.
        if let (Multiply, Scalar::Call(Function::Quotient, operands)) = (operator, &self.scalar)
            && operands[1] == other.scalar
            && quotients::divides_a_power_of_ten(&other.scalar)
        {
            return Ok(Number { scalar: operands[0].clone(), ty });
        }
        if operator == Divide && ty == NumberType::Merged {
            let error = SqlError::unsupported(
                "dividing an integer that USING has merged with another kind of number",
            );
            return Err(error.help("cast it to INTEGER or to NUMERIC"));
        }
        if operator != Divide || ty.is_integer() {
            return Ok(Number { scalar: arithmetic(operator, self.scalar, other.scalar)?, ty });
        }
        let are_exact = self.scalar.ty() != Type::Double && other.scalar.ty() != Type::Double;
        let scalar = match are_exact && ty != NumberType::Float {
            true => Scalar::Call(Function::Quotient, vec![self.scalar, other.scalar]),
            false => fraction(self.scalar, other.scalar),
        };
        Ok(Number { scalar, ty: ty.of_quotient() })
    }

    /// A half goes away from zero, but that of a float goes to the even side.
    pub(super) fn nearest_integer(self) -> Scalar {
        if self.ty == NumberType::Float && self.scalar.ty().scale() != Some(0) {
            return Scalar::Call(Function::RoundHalfToEven, vec![self.scalar]);
        }
        self.scalar.cast(Type::Integer)
    }
}

/// `left <operator> right`, of any two numbers. Dividing two integers cuts the quotient.
pub(super) fn arithmetic(operator: Arithmetic, left: Scalar, right: Scalar) -> Result<Scalar> {
    let scales = left.ty().scale().zip(right.ty().scale());
    match (operator, scales) {
        (Multiply, Some((ours, theirs))) if ours + theirs > MAX_SCALE => {
            Ok(left.cast(Type::Double).arithmetic(operator, right))
        }
        (Multiply | Divide, _) => Ok(left.arithmetic(operator, right)),
        (Remainder, None) => {
            let times = truncate(fraction(left.clone(), right.clone()))?;
            arithmetic(Subtract, left, right.arithmetic(Multiply, times))
        }
        _ => {
            let (mut sides, _) = unify(vec![left.into(), right.into()])?;
            Ok(sides.remove(0).arithmetic(operator, sides.remove(0)))
        }
    }
}

/// The exact quotient, even of two integers.
pub(super) fn fraction(dividend: Scalar, divisor: Scalar) -> Scalar {
    let are_integers = dividend.ty() == Type::Integer && divisor.ty() == Type::Integer;
    let dividend = if are_integers { dividend.cast(Type::Decimal { scale: 0 }) } else { dividend };
    dividend.arithmetic(Divide, divisor)
}

pub(super) fn negate(value: Scalar) -> Scalar {
    Scalar::integer(0).cast(value.ty()).arithmetic(Subtract, value)
}

pub(super) fn square_root(value: Scalar) -> Scalar {
    Scalar::Call(Function::Sqrt, vec![value.cast(Type::Double)])
}

fn sign(value: Scalar) -> Result<Scalar> {
    let flag = |how| compare(how, value.clone().into(), Scalar::integer(0).into());
    Ok(flag(Comparison::Gt)?
        .cast(Type::Integer)
        .arithmetic(Subtract, flag(Comparison::Lt)?.cast(Type::Integer)))
}

fn floor(value: Scalar) -> Scalar {
    if value.ty().scale() == Some(0) {
        value.cast(Type::Integer)
    } else {
        Scalar::Call(Function::Floor, vec![value])
    }
}

/// The whole part, as an integer.
pub(super) fn truncate(value: Scalar) -> Result<Scalar> {
    if value.ty().scale() == Some(0) {
        return Ok(floor(value));
    }
    let negative = compare(Comparison::Lt, value.clone().into(), Scalar::integer(0).into())?;
    Ok(negative.choose(negate(floor(negate(value.clone()))), floor(value)))
}

/// `ROUND(value, digits)` or `TRUNC(value, digits)`.
fn with_digits(value: Scalar, digits: i8, is_cut: bool) -> Result<Number> {
    let places = digits.unsigned_abs();
    if places > MAX_SCALE {
        return Err(SqlError::unsupported(format!("a number with {digits} digits after the point")));
    }
    let to_integer = |value: Scalar| if is_cut { truncate(value) } else { Ok(value.cast(Type::Integer)) };
    let unit = Scalar::Literal(Constant::Number(1), Type::Decimal { scale: places });
    let power = Scalar::integer(10_i128.pow(places.into()));
    let times = |value, factor| arithmetic(Multiply, value, factor);
    let scalar = match digits {
        0 => to_integer(value)?,
        ..0 => times(to_integer(times(value, unit)?)?, power)?,
        _ if is_cut && value.ty().scale().is_none_or(|scale| scale > places) => {
            times(truncate(times(value, power)?)?, unit)?
        }
        _ => value.cast(Type::Decimal { scale: places }),
    };
    Ok(Number { scalar, ty: NumberType::Numeric })
}

fn logarithm(base: Scalar, value: Scalar) -> Scalar {
    let ln = |value| Scalar::Call(Function::Ln, vec![value]);
    ln(value).arithmetic(Divide, ln(base)).cast(Type::Decimal { scale: LOG_DIGITS }).cast(Type::Double)
}

fn power(base: Number, exponent: Number) -> Result<Number> {
    let ty = base.ty.max(exponent.ty).of_result(NumberType::VaryingNumeric);
    let (base, exponent) = (base.scalar, simplify(exponent.scalar));
    let product =
        |count: i128| (1..count).try_fold(base.clone(), |x, _| arithmetic(Multiply, x, base.clone()));
    let scalar = match halves(&exponent) {
        Some(1) => square_root(base),
        Some(halves) if halves % 2 == 0 && (1..=MAX_MULTIPLIED_POWER).contains(&(halves / 2).abs()) => {
            let product = product((halves / 2).abs())?;
            if halves > 0 { product } else { fraction(Scalar::integer(1), product) }
        }
        _ => Scalar::Call(Function::Power, vec![base, exponent]),
    };
    Ok(Number { scalar, ty })
}

/// Twice a constant, if that is whole.
fn halves(constant: &Scalar) -> Option<i128> {
    let (twice, unit) = (constant.as_number()?.checked_mul(2)?, 10_i128.pow(constant.ty().scale()?.into()));
    (twice % unit == 0).then_some(twice / unit)
}
