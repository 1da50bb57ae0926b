//! The text of a float. PostgreSQL writes `-0` for some zeros, and the tree keeps no such sign.
//!
//! So the sign is worked out from the expression that made the float, by the rules of IEEE 754.

use super::text::{text_literal, to_text};
use super::typed::compare;
use super::*;

impl Converter<'_> {
    /// A call that makes text of its `arguments`.
    pub(super) fn of_texts(&mut self, name: &str, arguments: &[Expr], input: &mut Input) -> Result<Typed> {
        let mut values = self.exprs(arguments, input)?;
        if name == "||" && values.iter().all(|value| value.scalar.ty() != Type::Text) {
            return Err(SqlError::new("|| needs a text on one side").help("cast one side to TEXT"));
        }
        for (value, expr) in values.iter_mut().zip(arguments) {
            if value.kind == Kind::Number(NumberType::FloatWithSignedZero) {
                let has_minus = self.has_minus(expr, value.clone(), input)?;
                let unsigned = to_text(Typed { kind: Kind::Number(NumberType::Float), ..value.clone() })?;
                let zero = has_minus.choose(text_literal("-0"), text_literal("0"));
                *value = compare(Comparison::Eq, value.clone(), Scalar::integer(0).into())?
                    .choose(zero, unsigned)
                    .into();
            }
        }
        calls::call(name, values)
    }

    /// Whether `expr`, which has this `value`, has a minus as a float.
    fn has_minus(&mut self, expr: &Expr, value: Typed, input: &mut Input) -> Result<Scalar> {
        if let (Kind::Literal, Some(text)) = (value.kind, value.as_text()) {
            return Ok(Scalar::boolean(text.trim().starts_with('-')));
        }
        let is_negative = compare(Comparison::Lt, value.clone(), Scalar::integer(0).into())?;
        if value.kind != Kind::Number(NumberType::FloatWithSignedZero) {
            return Ok(is_negative);
        }
        let unknown = Scalar::Call(Function::HasMinus, vec![value.scalar]);
        let Expr::ScalarFunction(call) = expr else { return Ok(unknown) };
        // It would be joined a second time.
        if expr::has_subquery(expr) {
            return Ok(unknown);
        }
        if call.name() == "coalesce" {
            let mut branches = Vec::new();
            for choice in &call.args {
                let value = self.expr(choice, input)?;
                branches.push((!value.scalar.clone().is_null(), self.has_minus(choice, value, input)?));
            }
            return Ok(Scalar::Case { branches, otherwise: Box::new(Scalar::FALSE) });
        }
        let mut of =
            |operand| self.expr(operand, input).and_then(|value| self.has_minus(operand, value, input));
        Ok(match (call.name(), &call.args[..]) {
            ("plus" | "as double" | "round" | "trunc" | "floor" | "ceil" | "ceiling" | "sqrt", [x]) => of(x)?,
            ("nullif", [x, _]) => of(x)?,
            ("negate", [x]) => !of(x)?,
            ("*" | "/", [a, b]) => of(a)?.compare(Comparison::Ne, of(b)?),
            ("+", [a, b]) => Scalar::any([is_negative, Scalar::all([of(a)?, of(b)?])]),
            ("-", [a, b]) => Scalar::any([is_negative, Scalar::all([of(a)?, !of(b)?])]),
            _ => unknown,
        })
    }
}
