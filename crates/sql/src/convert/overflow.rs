//! A constant must fit its type, wherever PostgreSQL works it out while it plans.

use datafusion_common::ScalarValue;
use datafusion_common::tree_node::TreeNode;

use super::*;

/// The calls of constants that PostgreSQL is known to work out, besides comparisons.
const FOLDED: [&str; 12] =
    ["+", "-", "*", "/", "%", "negate", "and", "or", "not", "is null", "in", "between"];

impl Converter<'_> {
    /// Refuses the `value` of a call, if it is a constant that is too large for its integer type or its declared digits.
    pub(super) fn check_constant(&self, call: &df::expr::ScalarFunction, value: &Typed) -> Result<()> {
        let range = match (call.name(), &call.args[..], value.kind) {
            _ if self.is_dead => None,
            ("of width", [_, Expr::Literal(ScalarValue::Int64(Some(digits)), _)], Kind::Number(_)) => {
                10_i128.checked_pow(*digits as u32).map(|limit| 1 - limit..limit)
            }
            (_, _, Kind::Number(ty)) => ty.range(),
            _ => None,
        };
        let units = || value.scalar.columns().is_empty().then(|| simplify(value.scalar.clone()).as_number());
        match range {
            Some(range) if units().flatten().is_some_and(|units| !range.contains(&units)) => {
                Err(SqlError::new("this constant is out of range for its type"))
            }
            _ => Ok(()),
        }
    }
}

/// The `value` of `expr`, if PostgreSQL knows it while it plans.
pub(super) fn folded(expr: &Expr, value: &Scalar) -> Option<Constant> {
    match is_folded(expr).then(|| simplify(value.clone())) {
        Some(Scalar::Literal(constant, _)) => Some(constant),
        _ => None,
    }
}

/// Whether PostgreSQL is known to work out `expr` while it plans.
pub(super) fn is_folded(expr: &Expr) -> bool {
    let is_left = |node: &Expr| match node {
        Expr::Literal(..) => false,
        Expr::ScalarFunction(call) => {
            !FOLDED.contains(&call.name()) && typed::comparison(call.name()).is_none()
        }
        _ => true,
    };
    matches!(expr.exists(|node| Ok(is_left(node))), Ok(false))
}
