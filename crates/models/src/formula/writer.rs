//! R's expressions, as SQL. R takes a condition for 0 or 1 and a number for a condition, where SQL needs a cast.

use trefoil_sql::Type;

use super::syntax::Expr;
use super::variable::{in_order, list, unsupported};

pub struct Writer<'a> {
    /// Of a column, by its name, once that is known.
    pub type_of: &'a dyn Fn(&str) -> Option<Type>,
}

impl Writer<'_> {
    pub fn sql(&self, expr: &Expr) -> Result<String, String> {
        Ok(match expr {
            Expr::Name(name) if name == "." => {
                return Err("`.` is not supported: name the columns".to_owned());
            }
            Expr::Name(name) if name == "TRUE" || name == "FALSE" => name.clone(),
            Expr::Name(name) => format!("\"{}\"", name.replace('"', "\"\"")),
            Expr::Number(number) => number.to_string(),
            Expr::Text(text) => format!("'{}'", text.replace('\'', "''")),
            Expr::Group(inner) => self.sql(inner)?,
            Expr::Prefix("!", operand) => format!("(NOT {})", self.condition(operand)?),
            Expr::Prefix(_, operand) => format!("(- {})", self.value(operand)?),
            Expr::Infix(left, "&", right) => {
                format!("({} AND {})", self.condition(left)?, self.condition(right)?)
            }
            Expr::Infix(left, "|", right) => {
                format!("({} OR {})", self.condition(left)?, self.condition(right)?)
            }
            Expr::Infix(left, "%in%", right) => {
                let operands = self.compared(&[vec![(**left).clone()], list(right)?].concat())?;
                format!("COALESCE({} IN ({}), FALSE)", operands[0], operands[1..].join(", "))
            }
            Expr::Infix(left, operator @ ("==" | "!=" | "<" | "<=" | ">" | ">="), right) => {
                if operator.starts_with(['<', '>']) {
                    self.check_quoted_numbers(&[left, right], |_| false)?;
                }
                let operands = self.compared(&[(**left).clone(), (**right).clone()])?;
                format!("({} {} {})", operands[0], operator.replace("==", "="), operands[1])
            }
            Expr::Infix(left, operator, right) => match (self.value(left)?, *operator, &**right) {
                (left, "^", &Expr::Number(power @ (1.0 | 2.0 | 3.0 | 4.0))) => {
                    format!("(CAST(1 AS BIGINT){})", format!(" * {left}").repeat(power as usize))
                }
                (_, "^" | ":" | "~", _) => return Err(unsupported(expr)),
                (left, "/", right) => format!("(CAST({left} AS DOUBLE PRECISION) / {})", self.value(right)?),
                (left, operator, right) => format!("({left} {operator} {})", self.value(right)?),
            },
            Expr::Call(function, arguments) => {
                match (function.as_str(), &in_order(arguments, &[]).ok_or_else(|| unsupported(expr))?[..]) {
                    ("I", [inner]) => self.sql(inner)?,
                    ("abs" | "sqrt" | "floor", [of]) => format!("{function}({})", self.value(of)?),
                    ("is.na", [of]) => format!("({} IS NULL)", self.sql(of)?),
                    ("ifelse", [test, yes, no]) => {
                        self.check_quoted_numbers(&[yes, no], |_| false)?;
                        let branch = if self.is_condition(expr) { Writer::sql } else { Writer::value };
                        let (test, yes, no) = (self.condition(test)?, branch(self, yes)?, branch(self, no)?);
                        format!("CASE {test} WHEN TRUE THEN {yes} WHEN FALSE THEN {no} END")
                    }
                    _ => return Err(unsupported(expr)),
                }
            }
        })
    }

    /// Beside a text a condition stays one, so that it can equal `"TRUE"`.
    fn compared(&self, operands: &[Expr]) -> Result<Vec<String>, String> {
        // R writes the number as a text. Only a short whole one is then equal just if its number is.
        let is_plain =
            |text: &str| text.len() <= 5 && text.parse().is_ok_and(|it: i32| it.to_string() == text);
        let has_condition = operands.iter().any(|it| self.is_condition(it));
        self.check_quoted_numbers(&Vec::from_iter(operands), |text| is_plain(text) && !has_condition)?;
        let has_text = operands.iter().any(|it| matches!(it, Expr::Text(_)));
        operands.iter().map(|it| if has_text { self.sql(it) } else { self.value(it) }).collect()
    }

    /// Beside a number, SQL reads `'3'` as a number, where R makes texts of both.
    fn check_quoted_numbers(
        &self,
        operands: &[&Expr],
        is_harmless: impl Fn(&str) -> bool,
    ) -> Result<(), String> {
        let quoted = operands.iter().find_map(|it| match bare(it) {
            Expr::Text(text) if text.trim().parse::<f64>().is_ok() && !is_harmless(text) => Some(text),
            _ => None,
        });
        match quoted.filter(|_| !operands.iter().all(|it| self.may_be_text(it))) {
            Some(text) => {
                Err(format!("\"{text}\" is a text beside a number: leave out its quotes, or use `factor()`"))
            }
            None => Ok(()),
        }
    }

    fn may_be_text(&self, expr: &Expr) -> bool {
        match bare(expr) {
            Expr::Name(name) => (self.type_of)(name).is_none_or(|it| it == Type::Text),
            Expr::Call(function, arguments) if function == "ifelse" => {
                arguments.iter().skip(1).any(|it| self.may_be_text(&it.1))
            }
            other => matches!(other, Expr::Text(_)),
        }
    }

    /// A condition becomes 0 or 1.
    fn value(&self, expr: &Expr) -> Result<String, String> {
        self.sql(expr)
            .map(|sql| if self.is_condition(expr) { format!("CAST({sql} AS INTEGER)") } else { sql })
    }

    fn condition(&self, expr: &Expr) -> Result<String, String> {
        self.sql(expr).map(|sql| if self.is_condition(expr) { sql } else { format!("({sql} <> 0)") })
    }

    fn is_condition(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Name(name) => {
                name == "TRUE" || name == "FALSE" || (self.type_of)(name) == Some(Type::Boolean)
            }
            Expr::Number(_) | Expr::Text(_) => false,
            Expr::Group(inner) => self.is_condition(inner),
            Expr::Prefix(operator, _) => *operator == "!",
            Expr::Infix(_, operator, _) => {
                ["&", "|", "%in%", "==", "!=", "<", "<=", ">", ">="].contains(operator)
            }
            Expr::Call(function, arguments) => match (function.as_str(), &arguments[..]) {
                ("I", values) | ("ifelse", [_, values @ ..]) => {
                    values.iter().all(|it| self.is_condition(&it.1))
                }
                _ => function == "is.na",
            },
        }
    }
}

/// Without the brackets around it.
fn bare(expr: &Expr) -> &Expr {
    match expr {
        Expr::Group(inner) => bare(inner),
        Expr::Call(function, arguments) if function == "I" && arguments.len() == 1 => bare(&arguments[0].1),
        _ => expr,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_condition_is_no_number_beside_a_text() {
        let expr = Expr::Infix(Expr::Name("b".into()).into(), "==", Expr::Text("TRUE".into()).into());
        assert_eq!(Writer { type_of: &|_| Some(Type::Boolean) }.sql(&expr).unwrap(), r#"("b" = 'TRUE')"#);
    }
}
