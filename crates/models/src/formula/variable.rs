//! A formula's variables, as SQL. The text is parsed and judged like any that a researcher writes.

use super::syntax::{Argument, Expr};
use super::writer::Writer;

/// The most numbers in `a:b`.
const MAX_RANGE: f64 = 1000.0;

/// One value in each row.
#[derive(Clone, Debug, PartialEq)]
pub struct Variable {
    /// As R prints it.
    pub name: String,
    pub sql: String,
    pub expr: Expr,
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
    /// Before the types of columns are known.
    pub fn of(expr: &Expr) -> Result<Variable, String> {
        Variable::written(expr, &Writer { type_of: &|_| None })
    }

    pub fn written(expr: &Expr, writer: &Writer<'_>) -> Result<Variable, String> {
        let (sql, reading) = match expr {
            Expr::Call(function, arguments) => of_call(expr, function, arguments, writer)?,
            _ => (writer.sql(expr)?, Reading::ByType),
        };
        Ok(Variable { name: expr.to_string(), sql, expr: expr.clone(), reading, is_timestamp: false })
    }
}

/// The values of `arguments`, if they have these `names` or none, in this order.
pub fn in_order<'a>(arguments: &'a [Argument], names: &[&str]) -> Option<Vec<&'a Expr>> {
    let value = |(at, (name, value)): (usize, &'a Argument)| {
        name.as_deref().is_none_or(|name| names.get(at) == Some(&name)).then_some(value)
    };
    arguments.iter().enumerate().map(value).collect()
}

fn of_call(
    call: &Expr,
    function: &str,
    arguments: &[Argument],
    writer: &Writer<'_>,
) -> Result<(String, Reading), String> {
    let names: &[&str] = match function {
        "factor" => &["x", "levels"],
        "relevel" => &["x", "ref"],
        "cut" if arguments.get(2).is_none_or(|third| third.0.is_some()) => &["x", "breaks", "right"],
        "cut" => return Err(unsupported(call)),
        _ => &[],
    };
    Ok(match (function, &in_order(arguments, names).ok_or_else(|| unsupported(call))?[..]) {
        ("log", [of]) => (writer.sql(of)?, Reading::Logarithm(std::f64::consts::LN_2)),
        ("log1p", [of]) => (format!("1 + {}", writer.sql(of)?), Reading::Logarithm(std::f64::consts::LN_2)),
        ("log10", [of]) => (writer.sql(of)?, Reading::Logarithm(std::f64::consts::LOG10_2)),
        ("log2", [of]) => (writer.sql(of)?, Reading::Logarithm(1.0)),
        ("factor" | "as.factor", [of]) => {
            (writer.sql(of)?, Reading::Factor { labels: None, reference: None })
        }
        ("factor", [of, levels]) => {
            let case =
                |level: &Expr| Ok((format!("{} = {}", writer.sql(of)?, writer.sql(level)?), label(level)));
            cases(list(levels)?.iter().map(case).collect::<Result<_, String>>()?)
        }
        ("cut", [of, breaks]) => bands(&writer.sql(of)?, &list(breaks)?, true)?,
        ("cut", [of, breaks, Expr::Name(right)]) if right == "TRUE" || right == "FALSE" => {
            bands(&writer.sql(of)?, &list(breaks)?, right == "TRUE")?
        }
        ("relevel", [of, Expr::Text(reference)]) => {
            let Variable { sql, reading, .. } = Variable::written(of, writer)?;
            let labels = match reading {
                Reading::Factor { labels, .. } => labels,
                Reading::ByType => None,
                Reading::Logarithm(_) => return Err(unsupported(call)),
            };
            (sql, Reading::Factor { labels, reference: Some(reference.clone()) })
        }
        _ => (writer.sql(call)?, Reading::ByType),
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
pub fn list(expr: &Expr) -> Result<Vec<Expr>, String> {
    match expr {
        Expr::Call(function, elements) if function == "c" && !elements.is_empty() => {
            Ok(elements.iter().map(|element| element.1.clone()).collect())
        }
        Expr::Infix(first, ":", last)
            if let (&Expr::Number(first), &Expr::Number(last)) = (&**first, &**last)
                && (last - first).abs() < MAX_RANGE =>
        {
            let at = |step: u32| Expr::Number(first + f64::from(step).copysign(last - first));
            Ok((0..=(last - first).abs() as u32).map(at).collect())
        }
        _ => Err(format!("`{expr}` is not a short list, such as `c(\"a\", \"b\")` or `1:5`")),
    }
}

pub fn unsupported(expr: &Expr) -> String {
    format!("`{expr}` is not supported in a formula")
}
