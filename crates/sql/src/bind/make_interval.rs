//! `MAKE_INTERVAL`, as a sum of multiples of constant intervals.

use super::expr::{call, number, text};
use super::*;

/// The arguments, in their order.
const NAMES: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];

impl Binder<'_> {
    pub(super) fn make_interval(&mut self, function: Function) -> Result<Expr> {
        let span = function.name.span();
        let arguments = match &function.args {
            FunctionArguments::List(FunctionArgumentList { duplicate_treatment: None, args, clauses })
                if clauses.is_empty() && synonyms::is_bare(&function) =>
            {
                args
            }
            _ => return self.refuse("this call of make_interval", span),
        };
        let (mut given, mut has_names) = (<[Option<Expr>; NAMES.len()]>::default(), false);
        for (at, argument) in arguments.iter().enumerate() {
            let (place, value) = match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) if !has_names => (Some(at), value),
                FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), operator }
                | FunctionArg::ExprNamed {
                    name: Expr::Identifier(name),
                    arg: FunctionArgExpr::Expr(value),
                    operator,
                } if *operator == FunctionArgOperator::RightArrow => {
                    has_names = true;
                    (NAMES.iter().position(|known| *known == fold(name)), value)
                }
                _ => return self.refuse(format!("the argument `{argument}` at this place"), span),
            };
            let Some(slot) = place.and_then(|place| given.get_mut(place)).filter(|slot| slot.is_none())
            else {
                let names = NAMES.join(", ");
                return self
                    .reject(format!("MAKE_INTERVAL takes each of {names} once, as in days => 30"), span);
            };
            let value = self.expr(value.clone())?;
            *slot =
                Some(if place == Some(NAMES.len() - 1) { value } else { call("integer argument", [value]) });
        }
        let [years, months, weeks, days, hours, minutes, seconds] = given;
        let sum = |terms: Vec<Option<Expr>>| terms.into_iter().flatten().reduce(|a, b| call("+", [a, b]));
        let times = |count: Option<Expr>, factor| count.map(|count| call("*", [count, factor]));
        let of = |count, unit: &str| times(count, call("interval", [text(format!("1 {unit}"))]));
        // Months that vary can be added to a date only as one product.
        let whole = sum(vec![
            of(sum(vec![times(years, number(12)), months]), "month"),
            of(sum(vec![times(weeks, number(7)), days]), "day"),
            of(hours, "hour"),
            of(minutes, "minute"),
            of(seconds, "second"),
        ]);
        Ok(whole.unwrap_or_else(|| call("interval", [text("0 days")])))
    }
}
