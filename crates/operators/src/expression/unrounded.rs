//! Comparisons of quotients that need no division.
//!
//! Two different fractions with denominators up to `a` and `b` are at least `1 / ab` apart. If that is more than
//! rounding can move them, they compare as their rounded values do, and a product for each side tells how.

use num_bigint::BigInt;
use trefoil_sql::{Arithmetic, Comparison, Function, Numeric, Scalar, Type};

use super::Evaluator;
use crate::Value;

/// A float and a `numeric` quotient are both right to more than so many binary digits.
const SURE_BITS: u64 = 49;

impl Evaluator<'_> {
    /// The comparison, if its sides are rounded and that cannot change it.
    pub(super) fn compare_unrounded(
        &mut self,
        how: Comparison,
        left: &Scalar,
        right: &Scalar,
    ) -> Option<Value> {
        let sides =
            unrounded(left, right).or_else(|| unrounded(right, left).map(|[right, left]| [left, right]))?;
        let before = self.raised.len();
        let sides = sides.map(|side| self.value(&side));
        let ratios = sides.each_ref().map(|side| side.ratio(self.c));
        let denominators: BigInt =
            ratios.iter().map(|ratio| &ratio.unit * ratio.divisor.positive_range().1).product();
        let size = ratios[0].magnitude().min(ratios[1].magnitude()) + 1_u8;
        if (denominators * size).bits() > SURE_BITS {
            self.raised.truncate(before);
            return None;
        }
        Some(sides[0].compare(self.c, how, &sides[1]))
    }
}

/// Both sides before they are rounded, if the first is a quotient and equal values would stay equal.
fn unrounded(quotient: &Scalar, other: &Scalar) -> Option<[Scalar; 2]> {
    let Scalar::Call(function, operands) = quotient else { return None };
    let is_division =
        matches!(operands[0], Scalar::Arithmetic(Arithmetic::Divide, ..)) && operands[0].ty() == Type::Double;
    let sides = match (function, other) {
        (Function::Float, Scalar::Call(Function::Float, exact)) if is_division => {
            [operands[0].clone(), exact[0].clone()]
        }
        (Function::Float, Scalar::Cast(whole, Type::Double))
            if is_division && whole.ty() == Type::Integer =>
        {
            [operands[0].clone(), other.clone()]
        }
        (Function::Numeric(Numeric::Quotient), Scalar::Cast(exact, Type::Double))
            if exact.ty().scale().is_some() =>
        {
            [
                operands[0].clone().cast(Type::Double).arithmetic(Arithmetic::Divide, operands[1].clone()),
                other.clone(),
            ]
        }
        _ => return None,
    };
    Some(sides.map(|side| side.cast(Type::Double)))
}
