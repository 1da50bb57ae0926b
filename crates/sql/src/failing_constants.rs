//! PostgreSQL works out a constant such as `1 / 0` while it plans, and so raises its error though no row reaches it.

use crate::*;

/// The error of a constant in `rel`, if it has one that fails.
pub(crate) fn error(rel: &Rel) -> Option<SqlError> {
    let mut found = None;
    rel.walk(&mut |node| {
        for scalar in node.scalars().into_iter().filter(|scalar| scalar.can_fail()) {
            found = found.or_else(|| within(&simplify(scalar.clone())));
        }
    });
    found.map(SqlError::new)
}

fn within(value: &Scalar) -> Option<&'static str> {
    let is_constant = |value: &Scalar| value.columns().is_empty();
    let sign = |value: &Scalar| value.unconverted().as_number().map(i128::signum);
    // A constant that is left for the circuit may decide, for PostgreSQL, that the rest is never worked out.
    let is_decided = match value {
        Scalar::Case { branches, .. } => branches.iter().any(|(when, _)| is_constant(when)),
        Scalar::And(terms) | Scalar::Or(terms) | Scalar::Call(Function::Coalesce, terms) => {
            terms[..terms.len() - 1].iter().any(is_constant)
        }
        _ => false,
    };
    match (value, &value.arguments()[..]) {
        _ if is_decided => None,
        (
            Scalar::Arithmetic(Arithmetic::Divide | Arithmetic::Remainder, ..)
            | Scalar::Call(Function::Numeric(Numeric::Quotient), _),
            [dividend, divisor],
        ) if sign(dividend).is_some() && sign(divisor) == Some(0) => Some("division by zero"),
        (Scalar::Call(Function::Ln | Function::Numeric(Numeric::Ln | Numeric::Log), _), [.., of]) => {
            match sign(of) {
                Some(0) if is_constant(value) => Some("cannot take logarithm of zero"),
                Some(-1) if is_constant(value) => Some("cannot take logarithm of a negative number"),
                _ => within(of),
            }
        }
        (Scalar::Call(Function::Sqrt | Function::Numeric(Numeric::Root), _), [of])
            if sign(of) == Some(-1) =>
        {
            Some("cannot take square root of a negative number")
        }
        // Simplifying has worked these out if they are valid.
        (Scalar::Call(Function::ReadInteger, _), [Scalar::Literal(..)]) => {
            Some("invalid input syntax for type integer")
        }
        (Scalar::Call(Function::MakeDate, _), parts)
            if parts.iter().all(|part| part.as_number().is_some()) =>
        {
            Some("date field value out of range")
        }
        (_, arguments) => arguments.iter().find_map(|argument| within(argument)),
    }
}
