//! PostgreSQL works out a constant such as `1 / 0` while it plans, and so raises its error though no row reaches it.

use crate::*;

/// A constant that PostgreSQL works out while it plans, and that may fail.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FailingConstant {
    /// A condition on constants. Unless it is true, PostgreSQL drops the value first.
    pub(crate) only_if: Scalar,
    /// `None` if it is too large for its type.
    pub(crate) value: Option<Scalar>,
}

impl FailingConstant {
    /// Its error, given the means to find that of an expression without columns.
    pub fn error(&self, error_of: impl Fn(&Scalar) -> Option<&'static str>) -> Option<&'static str> {
        let fails = |value: Scalar| {
            let null = Scalar::null(value.ty());
            error_of(&simplify(self.only_if.clone().choose(value, null)))
        };
        match &self.value {
            Some(value) => fails(value.clone()),
            None => fails(Scalar::integer(1).arithmetic(Arithmetic::Divide, Scalar::integer(0)))
                .and(Some("this constant is out of range for its type")),
        }
    }
}

/// The error of a constant, if that is plain without a circuit.
pub(crate) fn plain_error(value: &Scalar) -> Option<&'static str> {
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
