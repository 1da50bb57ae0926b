//! Arithmetic, rounding, and casts to numbers.
//!
//! What SQL calls a number's type is kept apart from how the tree holds it. `EXTRACT(YEAR ...)` is a `numeric`,
//! so dividing it keeps the fraction, but it is held as an integer and costs no more than one.
//!
//! The tree's arithmetic is exact. Wherever PostgreSQL rounds, so does the expression that is made here, once: a number
//! then has one value, wherever it is used.

use super::typed::{MAX_SCALE, compare, exactly, unify};
use super::*;
use Arithmetic::{Add, Divide, Multiply, Remainder, Subtract};

/// A power up to this one is written out as a product.
const MAX_MULTIPLIED_POWER: i128 = 8;

/// PostgreSQL's type of a number. Two numbers have the later of their types in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum NumberType {
    SmallInt,
    Integer,
    BigInt,
    /// A `numeric` that has, in every row, as many digits after its point as the tree holds.
    Numeric,
    /// A `numeric` whose digits after the point PostgreSQL decides row by row.
    VaryingNumeric,
    /// `double precision`. The tree holds the very value of the float: as an integer if it is whole, or as a double.
    Float,
    /// A `double precision` whose zero may be `-0` in PostgreSQL. Only its text would tell, and the tree keeps no such sign.
    FloatWithSignedZero,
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

    /// The values of an integer type.
    pub(super) fn range(self) -> Option<std::ops::Range<i128>> {
        let limit = match self {
            NumberType::SmallInt => 1 << 15,
            NumberType::Integer => 1 << 31,
            NumberType::BigInt => 1 << 63,
            _ => return None,
        };
        Some(-limit..limit)
    }

    pub(super) fn is_integer(self) -> bool {
        self <= NumberType::BigInt
    }

    pub(super) fn is_float(self) -> bool {
        self >= NumberType::Float
    }

    /// The type of an average, or of a quotient that is not of integers.
    pub(super) fn of_quotient(self) -> NumberType {
        self.max(NumberType::VaryingNumeric)
    }

    /// The type of `function(self)`, for a function that exists only for `numeric` and `double precision`.
    /// PostgreSQL gives an integer to the second.
    fn of_result(self, of_numeric: NumberType) -> NumberType {
        if self.is_integer() || self.is_float() { self.max(NumberType::Float) } else { of_numeric }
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
        // DuckDB has `ROUND` of a float.
        if name == "trunc" {
            check_exact("TRUNC with digits", &value)?;
        }
        return with_digits(value.number()?.numeric().scalar, digits, name == "trunc");
    }
    if arguments.len() == 2 {
        let [left, right] = exactly(arguments)?;
        if matches!(name, "%" | "mod" | "log") {
            [&left, &right].into_iter().try_for_each(|it| check_exact(&name.to_uppercase(), it))?;
        }
        if name == "log" {
            return binary(name, left.number()?, right.number()?);
        }
        let left = left.like(&right)?;
        let right = right.like(&left)?;
        left.check_typed()?;
        return binary(name, left.number()?, right.number()?);
    }
    let [mut value] = exactly(arguments)?;
    if name == "as double" {
        value = value.like(&Number { scalar: Scalar::integer(0), ty: NumberType::Float }.into())?;
    }
    let ty = match name {
        "as smallint" => NumberType::SmallInt,
        "as integer" => NumberType::Integer,
        "as bigint" => NumberType::BigInt,
        _ => return unary(name, value.number()?),
    };
    let scalar = match (value.kind, value.scalar.ty()) {
        (_, Type::Boolean) if ty == NumberType::Integer => value.scalar.cast(Type::Integer),
        (Kind::Literal, _) => value.like(&Number { scalar: Scalar::integer(0), ty }.into())?.scalar,
        (Kind::Plain | Kind::Padded(_), Type::Text) => {
            Scalar::Call(Function::ReadInteger, vec![value.scalar])
        }
        _ => whole(value.number()?.nearest_integer()),
    };
    Ok(Number { scalar, ty })
}

/// Refuses a float as an operand of what PostgreSQL has only for exact numbers.
fn check_exact(operation: &str, operand: &Typed) -> Result<()> {
    if operand.kind.is_float() {
        return Err(
            SqlError::new(format!("{operation} takes no double precision")).help("cast it to NUMERIC")
        );
    }
    Ok(())
}

fn binary(name: &str, left: Number, right: Number) -> Result<Number> {
    match name {
        "+" => left.arithmetic(Add, right),
        "-" => left.arithmetic(Subtract, right),
        "*" => left.arithmetic(Multiply, right),
        "/" => left.arithmetic(Divide, right),
        "%" | "mod" => left.arithmetic(Remainder, right),
        "power" | "pow" => power(left, right),
        "log" => Ok(numeric(Numeric::Log, vec![left.numeric(), right.numeric()])),
        _ => Err(SqlError::unsupported(format!("{name} of two numbers"))),
    }
}

fn unary(name: &str, number: Number) -> Result<Number> {
    let Number { scalar: value, ty } = number.clone();
    let scalar = match name {
        "negate" if ty.is_float() && !number.is_positive_constant() => {
            return Ok(Number { scalar: negate(value), ty: NumberType::FloatWithSignedZero });
        }
        "negate" => negate(value),
        "abs" => {
            return Ok(Number {
                scalar: Scalar::Call(Function::Abs, vec![value]),
                ty: ty.min(NumberType::Float),
            });
        }
        "as double" => return Ok(number.float()),
        "as numeric" => return Ok(number.numeric()),
        _ if ty.is_integer() => return unary(name, number.float()),
        "sqrt" | "ln" | "exp" | "log" | "log10" => return Ok(inexact(name, number)),
        _ => {
            let may_rise_to_zero = ty.is_float() && value.ty() != Type::Integer && name != "floor";
            let ty = match name {
                "sign" => ty.min(NumberType::Float),
                _ if may_rise_to_zero => NumberType::FloatWithSignedZero,
                _ => ty,
            };
            let scalar = match name {
                "sign" => sign(value)?,
                "floor" => floor(value),
                "ceil" | "ceiling" => negate(floor(negate(value))),
                "trunc" => truncate(value)?,
                "round" => number.nearest_integer(),
                _ => return Err(SqlError::unsupported(format!("{name} of one number"))),
            };
            return Ok(Number { scalar: whole(scalar), ty: ty.of_result(NumberType::Numeric) });
        }
    };
    Ok(Number { scalar, ty })
}

/// A root, a logarithm or an exponential of a `numeric` or a float.
fn inexact(name: &str, number: Number) -> Number {
    if !number.ty.is_float() {
        let ten = Number { scalar: Scalar::integer(10), ty: NumberType::Numeric };
        return match name {
            "sqrt" => numeric(Numeric::Root, vec![number]),
            "ln" => numeric(Numeric::Ln, vec![number]),
            "exp" => numeric(Numeric::Exp, vec![number]),
            _ => numeric(Numeric::Log, vec![ten, number]),
        };
    }
    let call = |function, value| Scalar::Call(function, vec![value]);
    let scalar = match name {
        "sqrt" => call(Function::Sqrt, number.scalar),
        "ln" => call(Function::Ln, number.scalar).nearest_float(),
        "exp" => call(Function::Exp, number.scalar).nearest_float(),
        _ => fraction(call(Function::Ln, number.scalar), call(Function::Ln, Scalar::integer(10)))
            .nearest_float(),
    };
    Number { scalar, ty: if name == "sqrt" { number.ty } else { NumberType::Float } }
}

/// `operation` of some `numeric`s.
fn numeric(operation: Numeric, arguments: Vec<Number>) -> Number {
    let scales: Vec<Scalar> = arguments.iter().map(Number::scale).collect();
    let operands = arguments.into_iter().map(|argument| argument.scalar).chain(scales).collect();
    Number { scalar: Scalar::Call(Function::Numeric(operation), operands), ty: NumberType::VaryingNumeric }
}

/// An integer that has no digits after its point, whatever it was made from.
fn whole(integer: Scalar) -> Scalar {
    scales::with_scale(integer, Scalar::integer(0))
}

impl Number {
    /// `self <operator> other`.
    pub(super) fn arithmetic(self, operator: Arithmetic, other: Number) -> Result<Number> {
        let ty = self.ty.max(other.ty);
        if ty.is_float() {
            let keeps_sign =
                other.is_positive_constant() || operator == Multiply && self.is_positive_constant();
            let ty = if matches!(operator, Add | Subtract) || keeps_sign {
                ty
            } else {
                NumberType::FloatWithSignedZero
            };
            let (left, right) = (self.float().scalar, other.float().scalar);
            let exact =
                if operator == Divide { fraction(left, right) } else { arithmetic(operator, left, right)? };
            return Ok(Number { scalar: exact.nearest_float(), ty });
        }
        if operator == Divide && !ty.is_integer() {
            return Ok(numeric(Numeric::Quotient, vec![self, other]));
        }
        let exact_type = self.restored_by(&other.scalar).filter(|_| operator == Multiply);
        let mut scalar = arithmetic(operator, self.scalar, other.scalar)?;
        if let Some(exact_type) = exact_type {
            let scale = scales::of(&scalar);
            scalar = scales::with_scale(scalar.cast(exact_type), scale);
        }
        Ok(Number { scalar, ty })
    }

    fn is_positive_constant(&self) -> bool {
        self.scalar.unconverted().as_number().is_some_and(|number| number > 0)
    }

    /// If this is `x / factor`, and the factor is 2, 5 or a power of ten: the type of `x`. `x / 10 * 10` is then as
    /// cheap to group by as `x`. The type holds the product: that is `x` if the quotient is exact, and if not, the
    /// factor takes away as many digits as the quotient has more than `x`.
    fn restored_by(&self, factor: &Scalar) -> Option<Type> {
        let Scalar::Call(Function::Numeric(Numeric::Quotient), operands) = &self.scalar else { return None };
        let whole = factor
            .as_number()
            .filter(|&it| it > 1 && factor.ty() == Type::Integer && operands[1] == *factor)?;
        let is_round = whole == 2 || whole == 5 || whole == 10_i128.pow(whole.ilog10());
        Some(operands[0].ty()).filter(|&ty| is_round && ty != Type::Double)
    }

    /// The digits after the point, in each row.
    fn scale(&self) -> Scalar {
        match self.scalar.ty().scale() {
            Some(scale) if self.ty <= NumberType::Numeric => Scalar::integer(scale.into()),
            _ => scales::of(&self.scalar),
        }
    }

    /// As a `double precision`, which holds every `integer`.
    pub(super) fn float(self) -> Number {
        let scalar = match (self.ty, self.scalar.ty().scale()) {
            (ty, _) if ty <= NumberType::Integer || ty.is_float() => self.scalar,
            (_, Some(0)) => self.scalar.cast(Type::Integer).nearest_float(),
            _ => self.scalar.nearest_float(),
        };
        Number { scalar, ty: self.ty.max(NumberType::Float) }
    }

    /// As a `numeric`.
    fn numeric(self) -> Number {
        if !self.ty.is_float() {
            return Number { ty: self.ty.max(NumberType::Numeric), ..self };
        }
        let ty =
            if self.scalar.ty() == Type::Integer { NumberType::Numeric } else { NumberType::VaryingNumeric };
        Number { scalar: Scalar::Call(Function::Numeric(Numeric::OfFloat), vec![self.scalar]), ty }
    }

    /// A half goes away from zero, but that of a float goes to the even side.
    pub(super) fn nearest_integer(self) -> Scalar {
        if self.ty.is_float() && self.scalar.ty().scale() != Some(0) {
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

pub(super) fn sign(value: Scalar) -> Result<Scalar> {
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
    let scalar = scales::with_scale(scalar, Scalar::integer(digits.max(0).into()));
    Ok(Number { scalar, ty: NumberType::Numeric })
}

fn power(base: Number, exponent: Number) -> Result<Number> {
    let ty = base.ty.max(exponent.ty).of_result(NumberType::VaryingNumeric);
    let halves = halves(simplify(exponent.scalar.clone()).unconverted());
    let (base, exponent) = if ty.is_float() { (base.float(), exponent.float()) } else { (base, exponent) };
    let exact = match halves {
        Some(halves) if halves % 2 == 0 && (1..=MAX_MULTIPLIED_POWER).contains(&(halves / 2).abs()) => {
            let times_base = |so_far, _| arithmetic(Multiply, so_far, base.scalar.clone());
            let product = (1..(halves / 2).abs()).try_fold(base.scalar.clone(), times_base)?;
            Some(if halves > 0 { product } else { fraction(Scalar::integer(1), product) })
        }
        _ => None,
    };
    let ty = if ty.is_float() && !base.is_positive_constant() { NumberType::FloatWithSignedZero } else { ty };
    let scalar = match (ty.is_float(), exact) {
        (true, Some(exact)) => exact.nearest_float(),
        (true, None) if halves == Some(1) => Scalar::Call(Function::Sqrt, vec![base.scalar]),
        (true, None) => Scalar::Call(Function::Power, vec![base.scalar, exponent.scalar]).nearest_float(),
        (_, Some(exact)) => Scalar::Call(Function::Numeric(Numeric::WholePower), vec![exact, base.scale()]),
        (_, None) => numeric(Numeric::Power, vec![base, exponent]).scalar,
    };
    Ok(Number { scalar, ty })
}

/// Twice a constant, if that is whole.
fn halves(constant: &Scalar) -> Option<i128> {
    let (twice, unit) = (constant.as_number()?.checked_mul(2)?, 10_i128.pow(constant.ty().scale()?.into()));
    (twice % unit == 0).then_some(twice / unit)
}

/// The value, where PostgreSQL takes a float and makes one of any other number.
pub(super) fn float_if_quoted(value: Typed) -> Result<Number> {
    if value.kind == Kind::Literal { call("as double", vec![value]) } else { value.widened().number() }
}
