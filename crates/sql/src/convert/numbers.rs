//! Arithmetic, rounding, and casts to numbers.

use super::typed::{MAX_SCALE, compare, exactly, unify};
use super::*;

pub(super) fn call(name: &str, mut arguments: Vec<Typed>) -> Result<Scalar> {
    let binary = |operator, arguments| {
        exactly(arguments).and_then(|[a, b]| arithmetic(operator, a.number()?, b.number()?))
    };
    let takes_digits = matches!(name, "round" | "trunc" | "as numeric" | "power" | "pow");
    let digits: Option<i8> = match name {
        "+" => return binary(Arithmetic::Add, arguments),
        "-" => return binary(Arithmetic::Subtract, arguments),
        "*" => return binary(Arithmetic::Multiply, arguments),
        "/" => return binary(Arithmetic::Divide, arguments),
        "%" | "mod" => return binary(Arithmetic::Remainder, arguments),
        _ if takes_digits && arguments.len() == 2 => Some(arguments.remove(1).constant()?),
        _ => None,
    };
    let [value] = exactly(arguments)?;
    if name == "as integer" && value.scalar.ty() == Type::Boolean {
        return Ok(value.scalar.cast(Type::Integer));
    }
    if name == "as integer" && value.kind == Kind::Plain && value.scalar.ty() == Type::Text {
        return Ok(Scalar::Call(Function::ReadInteger, vec![value.scalar]));
    }
    let value = value.number()?;
    let ty = value.ty();
    Ok(match (name, digits) {
        ("negate", _) => negate(value),
        ("abs", _) => Scalar::Call(Function::Abs, vec![value]),
        ("sqrt", _) => Scalar::Call(Function::Sqrt, vec![value.cast(Type::Double)]),
        ("sign", _) => {
            let flag = |how| {
                compare(how, value.clone().into(), Scalar::integer(0).into()).map(|x| x.cast(Type::Integer))
            };
            whole(flag(Comparison::Gt)?.arithmetic(Arithmetic::Subtract, flag(Comparison::Lt)?), ty)
        }
        ("floor", _) => whole(floor(value), ty),
        ("ceil" | "ceiling", _) => whole(negate(floor(negate(value))), ty),
        ("round", Some(digits @ 1..)) if ty.scale().is_none_or(|scale| scale > digits as u8) => {
            value.cast(decimal(digits)?)
        }
        ("round", digits) => round(value, digits.unwrap_or(0), |x| Ok(x.cast(Type::Integer)))?,
        ("trunc", digits) => round(value, digits.unwrap_or(0), truncate)?,
        ("power" | "pow", Some(exponent @ 1..=8)) => {
            let product = (1..exponent)
                .try_fold(value.clone(), |x, _| arithmetic(Arithmetic::Multiply, x, value.clone()))?;
            if ty == Type::Integer { product.cast(Type::Decimal { scale: 0 }) } else { product }
        }
        ("power" | "pow", _) => {
            return Err(SqlError::unsupported("a power other than a constant from 1 to 8"));
        }
        ("as integer", _) => value.cast(Type::Integer),
        ("as double", _) => value.cast(Type::Double),
        ("as numeric", None) if ty == Type::Integer => value.cast(Type::Decimal { scale: 0 }),
        ("as numeric", None) => value,
        ("as numeric", Some(scale)) => value.cast(decimal(scale)?),
        _ => return Err(SqlError::unsupported(format!("{name} of a number"))),
    })
}

pub(super) fn arithmetic(operator: Arithmetic, left: Scalar, right: Scalar) -> Result<Scalar> {
    match operator {
        Arithmetic::Multiply => {
            decimal((left.ty().scale().unwrap_or(0) + right.ty().scale().unwrap_or(0)) as i8)?;
            Ok(left.arithmetic(operator, right))
        }
        Arithmetic::Divide => Ok(left.arithmetic(operator, right)),
        Arithmetic::Remainder if [left.ty(), right.ty()].contains(&Type::Double) => {
            Err(SqlError::unsupported("the remainder of a quotient or an average").help("round it first"))
        }
        _ => {
            let (mut sides, _) = unify(vec![left.into(), right.into()])?;
            Ok(sides.remove(0).arithmetic(operator, sides.remove(0)))
        }
    }
}

fn decimal(scale: i8) -> Result<Type> {
    match u8::try_from(scale) {
        Ok(scale) if scale <= MAX_SCALE => Ok(Type::Decimal { scale }),
        _ => Err(SqlError::unsupported(format!("a number with {scale} digits after the point"))),
    }
}

pub(super) fn negate(value: Scalar) -> Scalar {
    Scalar::integer(0).cast(value.ty()).arithmetic(Arithmetic::Subtract, value)
}

fn floor(value: Scalar) -> Scalar {
    if value.ty().scale() == Some(0) {
        value.cast(Type::Integer)
    } else {
        Scalar::Call(Function::Floor, vec![value])
    }
}

fn truncate(value: Scalar) -> Result<Scalar> {
    let negative = compare(Comparison::Lt, value.clone().into(), Scalar::integer(0).into())?;
    Ok(negative.choose(negate(floor(negate(value.clone()))), floor(value)))
}

/// A whole number made from a value of type `from`. It stays a decimal, so that dividing it is exact.
fn whole(integer: Scalar, from: Type) -> Scalar {
    if from == Type::Integer { integer } else { integer.cast(Type::Decimal { scale: 0 }) }
}

/// Keeps so many `digits` after the point, by a rule that makes an integer of any number.
fn round(value: Scalar, digits: i8, to_integer: fn(Scalar) -> Result<Scalar>) -> Result<Scalar> {
    let ty = value.ty();
    if ty.scale().is_some_and(|scale| i16::from(scale) <= digits.into()) {
        return Ok(value);
    }
    let fraction = Scalar::Literal(Constant::Number(1), decimal(digits.saturating_abs())?);
    let multiple = Scalar::integer(10_i128.pow(digits.unsigned_abs().into()));
    let times = |value, factor| arithmetic(Arithmetic::Multiply, value, factor);
    match digits {
        0 => Ok(whole(to_integer(value)?, ty)),
        1.. => times(to_integer(times(value, multiple)?)?, fraction),
        _ => Ok(whole(times(to_integer(times(value, fraction)?)?, multiple)?, ty)),
    }
}
