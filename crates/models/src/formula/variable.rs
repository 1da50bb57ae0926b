//! A formula's variables, as SQL. The text is parsed and judged like any that a researcher writes.

use super::syntax::{Argument, Expr};
use crate::MAX_TERMS;

/// One value in each row.
#[derive(Clone, Debug, PartialEq)]
pub struct Variable {
    /// As R prints it.
    pub name: String,
    pub sql: String,
    pub reading: Reading,
    /// Known once the SQL has been typed.
    pub is_timestamp: bool,
}

/// What the model makes of the value of the SQL.
#[derive(Clone, Debug, PartialEq)]
pub enum Reading {
    /// A text or a Boolean is a factor, and anything else a number.
    ByType,
    /// Its binary logarithm, times this.
    Logarithm(f64),
    /// If there are `labels`, the value is a place among them.
    Factor { labels: Option<Vec<String>>, reference: Option<String> },
}

impl Variable {
    pub fn of(expr: &Expr) -> Result<Variable, String> {
        let (sql, reading) = match expr {
            Expr::Call(function, arguments) => of_call(expr, function, arguments)?,
            _ => (sql(expr)?, Reading::ByType),
        };
        Ok(Variable { name: expr.to_string(), sql, reading, is_timestamp: false })
    }
}

/// The values of `arguments`, if they have these `names` or none, in this order.
pub fn in_order<'a>(arguments: &'a [Argument], names: &[&str]) -> Option<Vec<&'a Expr>> {
    let value = |(at, (name, value)): (usize, &'a Argument)| {
        name.as_deref().is_none_or(|name| names.get(at) == Some(&name)).then_some(value)
    };
    arguments.iter().enumerate().map(value).collect()
}

fn of_call(call: &Expr, function: &str, arguments: &[Argument]) -> Result<(String, Reading), String> {
    let names: &[&str] = match function {
        "factor" => &["x", "levels"],
        "relevel" => &["x", "ref"],
        "cut" if arguments.get(2).is_none_or(|third| third.0.is_some()) => &["x", "breaks", "right"],
        "cut" => return Err(unsupported(call)),
        _ => &[],
    };
    Ok(match (function, &in_order(arguments, names).ok_or_else(|| unsupported(call))?[..]) {
        ("log", [of]) => (sql(of)?, Reading::Logarithm(std::f64::consts::LN_2)),
        ("log1p", [of]) => (format!("1 + {}", sql(of)?), Reading::Logarithm(std::f64::consts::LN_2)),
        ("log10", [of]) => (sql(of)?, Reading::Logarithm(std::f64::consts::LOG10_2)),
        ("log2", [of]) => (sql(of)?, Reading::Logarithm(1.0)),
        ("factor" | "as.factor", [of]) => (sql(of)?, Reading::Factor { labels: None, reference: None }),
        ("factor", [of, levels]) => {
            let case = |level: &Expr| Ok((format!("{} = {}", sql(of)?, sql(level)?), label(level)));
            cases(list(levels)?.iter().map(case).collect::<Result<_, String>>()?)
        }
        ("cut", [of, breaks]) => bands(&sql(of)?, &list(breaks)?, true)?,
        ("cut", [of, breaks, Expr::Name(right)]) if right == "TRUE" || right == "FALSE" => {
            bands(&sql(of)?, &list(breaks)?, right == "TRUE")?
        }
        ("relevel", [of, Expr::Text(reference)]) => {
            let Variable { sql, reading, .. } = Variable::of(of)?;
            let labels = match reading {
                Reading::Factor { labels, .. } => labels,
                Reading::ByType => None,
                Reading::Logarithm(_) => return Err(unsupported(call)),
            };
            (sql, Reading::Factor { labels, reference: Some(reference.clone()) })
        }
        _ => (sql(call)?, Reading::ByType),
    })
}

/// A factor with a condition and a label for each level.
fn cases(levels: Vec<(String, String)>) -> (String, Reading) {
    let branches =
        levels.iter().enumerate().map(|(at, (condition, _))| format!(" WHEN {condition} THEN {at}"));
    let sql = format!("CASE{} END", String::from_iter(branches));
    (
        sql,
        Reading::Factor { labels: Some(levels.into_iter().map(|level| level.1).collect()), reference: None },
    )
}

fn bands(of: &str, breaks: &[Expr], has_right_end: bool) -> Result<(String, Reading), String> {
    let ends: Option<Vec<f64>> = breaks.iter().map(|end| end.to_string().parse().ok()).collect();
    let ends = ends.filter(|ends| ends.len() > 1 && ends.is_sorted_by(|a, b| a < b));
    let ends = ends.ok_or("`cut` needs two or more breaks, which are numbers in rising order")?;
    let ([above, below], [open, close]) =
        if has_right_end { ([">", "<="], ['(', ']']) } else { ([">=", "<"], ['[', ')']) };
    let bound = |how: &str, end: f64| match end.is_finite() {
        true => format!("{of} {how} {end}"),
        false => format!("{of} IS NOT NULL"),
    };
    let band = |at: usize| {
        let condition = format!("{} AND {}", bound(above, ends[at - 1]), bound(below, ends[at]));
        (condition, format!("{open}{},{}{close}", breaks[at - 1], breaks[at]))
    };
    Ok(cases((1..ends.len()).map(band).collect()))
}

fn label(level: &Expr) -> String {
    if let Expr::Text(text) = level { text.clone() } else { level.to_string() }
}

/// The elements of `c(..)` or of `a:b`.
fn list(expr: &Expr) -> Result<Vec<Expr>, String> {
    match expr {
        Expr::Call(function, elements) if function == "c" && !elements.is_empty() => {
            Ok(elements.iter().map(|element| element.1.clone()).collect())
        }
        Expr::Infix(first, ":", last)
            if let (&Expr::Number(first), &Expr::Number(last)) = (&**first, &**last)
                && (0.0..MAX_TERMS as f64).contains(&(last - first)) =>
        {
            Ok((0..=(last - first) as u32).map(|step| Expr::Number(first + f64::from(step))).collect())
        }
        _ => Err(format!("`{expr}` is not a short list, such as `c(\"a\", \"b\")` or `1:5`")),
    }
}

fn unsupported(expr: &Expr) -> String {
    format!("`{expr}` is not supported in a formula")
}

fn sql(expr: &Expr) -> Result<String, String> {
    let joined =
        |all: &[&Expr]| all.iter().map(|it| sql(it)).collect::<Result<Vec<_>, _>>().map(|it| it.join(", "));
    Ok(match expr {
        Expr::Name(name) if name == "." => return Err("`.` is not supported: name the columns".to_owned()),
        Expr::Name(name) if name == "TRUE" || name == "FALSE" => name.clone(),
        Expr::Name(name) => format!("\"{}\"", name.replace('"', "\"\"")),
        Expr::Number(number) => number.to_string(),
        Expr::Text(text) => format!("'{}'", text.replace('\'', "''")),
        Expr::Group(inner) => sql(inner)?,
        Expr::Prefix("!", operand) => format!("(NOT {})", sql(operand)?),
        Expr::Prefix(_, operand) => format!("(- {})", sql(operand)?),
        Expr::Infix(left, operator, right) => match (sql(left)?, *operator, &**right) {
            (left, "%in%", right) => {
                format!("COALESCE({left} IN ({}), FALSE)", joined(&Vec::from_iter(&list(right)?))?)
            }
            (left, "^", &Expr::Number(power @ (1.0 | 2.0 | 3.0 | 4.0))) => {
                format!("(CAST(1 AS BIGINT){})", format!(" * {left}").repeat(power as usize))
            }
            (_, "^" | ":" | "~", _) => return Err(unsupported(expr)),
            (left, "/", right) => format!("(CAST({left} AS DOUBLE PRECISION) / {})", sql(right)?),
            (left, "&", right) => format!("({left} AND {})", sql(right)?),
            (left, "|", right) => format!("({left} OR {})", sql(right)?),
            (left, "==", right) => format!("({left} = {})", sql(right)?),
            (left, operator, right) => format!("({left} {operator} {})", sql(right)?),
        },
        Expr::Call(function, arguments) => {
            match (function.as_str(), &in_order(arguments, &[]).ok_or_else(|| unsupported(expr))?[..]) {
                ("I", [inner]) => sql(inner)?,
                ("abs" | "sqrt" | "floor", [of]) => format!("{function}({})", sql(of)?),
                ("is.na", [of]) => format!("({} IS NULL)", sql(of)?),
                ("ifelse", [test, yes, no]) => {
                    format!(
                        "CASE {} WHEN TRUE THEN {} WHEN FALSE THEN {} END",
                        sql(test)?,
                        sql(yes)?,
                        sql(no)?
                    )
                }
                _ => return Err(unsupported(expr)),
            }
        }
    })
}
