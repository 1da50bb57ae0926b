//! A definition's ranges, dates and texts as SQL. Nothing of a definition reaches a query but through these, or as an integer.

use serde::Deserialize;
use serde_json::Value;
use trefoil_schema::{Datum, Type};

use crate::definition::Concept;
use crate::{DefinitionError, Result};

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Range {
    op: String,
    value: Value,
    #[serde(default)]
    extent: Value,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct TextFilter {
    op: String,
    text: String,
}

/// That `tested` is in a range, whose ends `literal` spells.
pub(crate) fn in_range(tested: &str, range: &Value, literal: fn(&Value) -> Result<String>) -> Result<String> {
    let Range { op, value, extent } = Range::deserialize(range)?;
    let operator = match op.as_str() {
        "bt" => return Ok(format!("{tested} BETWEEN {} AND {}", literal(&value)?, literal(&extent)?)),
        "!bt" => return Ok(format!("{tested} NOT BETWEEN {} AND {}", literal(&value)?, literal(&extent)?)),
        "lt" => "<",
        "lte" => "<=",
        "eq" => "=",
        "!eq" => "<>",
        "gt" => ">",
        "gte" => ">=",
        other => return Err(DefinitionError::Unsupported(format!("the comparison {other}"))),
    };
    Ok(format!("{tested} {operator} {}", literal(&value)?))
}

fn number(value: &Value) -> Result<f64> {
    let number = value.as_f64().or_else(|| value.as_str()?.trim().parse().ok());
    number
        .filter(|it| it.is_finite())
        .ok_or_else(|| DefinitionError::Invalid(format!("{value} is not a number")))
}

/// Circe drops a fraction.
pub(crate) fn integer(value: &Value) -> Result<String> {
    Ok((number(value)? as i64).to_string())
}

/// Circe keeps four digits after the point. Java rounds the shortest decimal text, with a half away from zero.
pub(crate) fn decimal(value: &Value) -> Result<String> {
    let text = number(value)?.to_string();
    // One more digit takes a half off the tie, which binary rounding would settle either way.
    let is_tie = text.split_once('.').is_some_and(|(_, digits)| digits.len() == 5 && digits.ends_with('5'));
    Ok(format!("{:.4}", number(&Value::String(if is_tie { text + "9" } else { text }))?))
}

pub(crate) fn date(value: &Value) -> Result<String> {
    date_of(value.as_str().unwrap_or_default())
}

/// The month and the day may have one digit.
pub(crate) fn date_of(text: &str) -> Result<String> {
    let padded: Vec<String> = text.split('-').map(|part| format!("{part:0>2}")).collect();
    match Type::Date.parse(&padded.join("-")) {
        Some(day @ Datum::Date(_)) => Ok(format!("DATE '{day}'")),
        _ => Err(DefinitionError::Invalid(format!("'{text}' is not a date"))),
    }
}

/// `date`, so many days later.
pub(crate) fn plus(date: &str, days: i64) -> String {
    match days {
        0 => date.to_owned(),
        ..0 => format!("{date} - {}", days.unsigned_abs()),
        _ => format!("{date} + {days}"),
    }
}

/// That `tested` is one of a list of concepts.
pub(crate) fn in_concepts(tested: &str, concepts: &Value) -> Result<String> {
    let ids: Vec<String> =
        Vec::<Concept>::deserialize(concepts)?.iter().map(|it| it.id.to_string()).collect();
    Ok(format!("{tested} IN ({})", ids.join(", ")))
}

pub(crate) fn has_text(tested: &str, filter: &Value) -> Result<String> {
    let TextFilter { op, text } = TextFilter::deserialize(filter)?;
    let (not, how) = op.strip_prefix('!').map_or(("", op.as_str()), |how| ("NOT ", how));
    let (before, after) = match how {
        "startsWith" => ("", "%"),
        "endsWith" => ("%", ""),
        "contains" => ("%", "%"),
        _ => return Err(DefinitionError::Unsupported(format!("the comparison {op}"))),
    };
    Ok(format!("{tested} {not}LIKE '{before}{}{after}'", text.replace('\'', "''")))
}

/// The conjunction of conditions that bind more tightly than AND.
pub(crate) fn all(conditions: &[String]) -> String {
    if conditions.is_empty() { "TRUE".to_owned() } else { conditions.join("\n  AND ") }
}

/// Their disjunction, in brackets.
pub(crate) fn any(conditions: Vec<String>) -> String {
    if conditions.is_empty() { "FALSE".to_owned() } else { format!("({})", conditions.join("\n  OR ")) }
}
