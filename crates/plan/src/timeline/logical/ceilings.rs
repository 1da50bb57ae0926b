//! Quotients that matter only up to a constant, as in `LEAST(days_supplied / 365.0, 1)`.
//!
//! One key may have all the rows, so its total is wide, and dear to divide. But it may stop just past 365.

use trefoil_sql::{Arithmetic, Function, Numeric, Scalar, Type};

use super::form::Form;
use super::scalars::{guarded, not_null};
use super::strength::{HIGHEST_CAP, capped};

/// The same value. If it is such a LEAST, or compares one with one of its operands, the totals in those stop early.
pub fn with_ceilings(form: &mut Form, scalar: Scalar) -> Scalar {
    let bound = match &scalar {
        Scalar::Compare(_, a, b) => [(a, b), (b, a)]
            .into_iter()
            .find_map(|(least, other)| ceiling(least).filter(|_| least.children().contains(&&**other))),
        _ => ceiling(&scalar),
    };
    let Some(bound) = bound else { return scalar };
    scalar.map_children(&mut |value| quotient_up_to(form, &value, bound).unwrap_or(value))
}

/// If `scalar` is the least of some values and a constant, a whole number that it does not exceed.
fn ceiling(scalar: &Scalar) -> Option<i128> {
    let Scalar::Call(Function::Least, values) = scalar else { return None };
    values.iter().filter_map(rounded_up).min()
}

/// A small positive constant, rounded up.
fn rounded_up(constant: &Scalar) -> Option<i128> {
    if let Scalar::Cast(exact, Type::Double) = constant {
        return rounded_up(exact);
    }
    let (units, one) = (constant.as_number()?, 10_i128.checked_pow(constant.ty().scale()?.into())?);
    (units > 0 && units / one < HIGHEST_CAP).then(|| (units - 1) / one + 1)
}

/// A value that is the `quotient` wherever that is at most `bound`, and is more than `bound` elsewhere.
fn quotient_up_to(form: &mut Form, quotient: &Scalar, bound: i128) -> Option<Scalar> {
    let Scalar::Call(function, operands) = quotient else { return None };
    let first = match (function, &operands[..]) {
        (Function::Floor, [inner]) => quotient_up_to(form, inner, bound + 1)?,
        (Function::Numeric(Numeric::Quotient), [total, by, ..]) => {
            total_up_to(form, total, bound * rounded_up(by)?)?
        }
        (Function::Float, [Scalar::Arithmetic(Arithmetic::Divide, total, by)]) => {
            let total = total_up_to(form, total, bound * rounded_up(by)?)?;
            Scalar::Arithmetic(Arithmetic::Divide, total.into(), by.clone())
        }
        _ => return None,
    };
    Some(Scalar::Call(*function, [&[first], &operands[1..]].concat()))
}

/// Likewise for a whole total. It is then more by a whole unit, which no rounding of so small a quotient can hide.
fn total_up_to(form: &mut Form, total: &Scalar, bound: i128) -> Option<Scalar> {
    let is_one =
        |it: &Scalar| it.ty().scale().is_some_and(|scale| it.as_number() == Some(10_i128.pow(scale.into())));
    match total {
        _ if bound >= HIGHEST_CAP || total.can_fail() => None,
        _ if total.ty() == Type::Integer => {
            let stopping =
                Some(capped(form, total.clone(), bound.unsigned_abs() + 1)).filter(|it| it != total)?;
            let least = Scalar::Call(Function::Least, vec![stopping.clone(), Scalar::integer(bound + 1)]);
            Some(guarded(vec![not_null(stopping)], least))
        }
        Scalar::Cast(whole, ty) => Some(Scalar::Cast(total_up_to(form, whole, bound)?.into(), *ty)),
        Scalar::Arithmetic(Arithmetic::Multiply, whole, one) if is_one(one) => Some(Scalar::Arithmetic(
            Arithmetic::Multiply,
            total_up_to(form, whole, bound)?.into(),
            one.clone(),
        )),
        _ => None,
    }
}
