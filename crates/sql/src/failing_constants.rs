//! PostgreSQL works out a constant such as `1 / 0` while it plans, and so raises its error though no row reaches it.

use std::collections::BTreeSet;

use crate::*;

/// The constants in `rel` that can fail, and that PostgreSQL is sure to work out. Each is simplified.
pub(crate) fn list(rel: &Rel) -> BTreeSet<Scalar> {
    let mut found = BTreeSet::new();
    rel.walk(&mut |node| {
        node.scalars()
            .into_iter()
            .filter(|it| it.can_fail())
            .for_each(|it| collect(&folded(it.clone()), &mut found));
    });
    found
}

/// Simplifies only what has a literal operand. `CASE WHEN n > 0 THEN 0 ELSE 0 END` is no constant to PostgreSQL.
fn folded(value: Scalar) -> Scalar {
    let value = value.map_children(&mut folded);
    let is_literal = |it: &Scalar| matches!(it, Scalar::Literal(..));
    let can_fold = match &value {
        Scalar::Case { branches, .. } => branches.iter().any(|(when, _)| is_literal(when)),
        _ => value.children().into_iter().any(is_literal),
    };
    if can_fold { normalize::step(value) } else { value }
}

fn collect(value: &Scalar, found: &mut BTreeSet<Scalar>) {
    let is_constant = |value: &Scalar| value.columns().is_empty();
    // A constant that is left for the circuit may decide, for PostgreSQL, that the rest is never worked out.
    let arguments = value.arguments();
    let decider = match value {
        Scalar::Case { branches, .. } => {
            branches.iter().position(|(when, _)| is_constant(when)).map(|it| 2 * it)
        }
        Scalar::And(terms) | Scalar::Or(terms) | Scalar::Call(Function::Coalesce, terms) => {
            terms.iter().position(is_constant)
        }
        _ => None,
    };
    let sure = decider.map_or(arguments.len(), |place| place + 1);
    arguments[..sure].iter().for_each(|argument| collect(argument, found));
    if (value.can_fail_itself() || decider.is_some() && value.can_fail()) && is_constant(value) {
        found.insert(simplify(value.clone()));
    }
}

/// The error of such a constant, if that is plain without a circuit.
pub(crate) fn error(value: &Scalar) -> Option<&'static str> {
    let sign = |value: &Scalar| value.unconverted().as_number().map(i128::signum);
    match (value, &value.arguments()[..]) {
        (
            Scalar::Arithmetic(Arithmetic::Divide | Arithmetic::Remainder, ..)
            | Scalar::Call(Function::Numeric(Numeric::Quotient), _),
            [dividend, divisor],
        ) if sign(dividend).is_some() && sign(divisor) == Some(0) => Some("division by zero"),
        (Scalar::Call(Function::Ln | Function::Numeric(Numeric::Ln | Numeric::Log), _), [.., of]) => {
            match sign(of) {
                Some(0) => Some("cannot take logarithm of zero"),
                Some(-1) => Some("cannot take logarithm of a negative number"),
                _ => None,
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
        _ => None,
    }
}
