//! Which rows of a table count as events. Nothing that the researcher typed reaches the SQL but as a literal.

use std::collections::BTreeMap;

use serde::Deserialize;
use trefoil_schema::{Column, Datum, Schema, Type};

use super::{Result, Source};
use crate::codes::Names;

#[derive(Deserialize)]
pub struct Events {
    pub table: String,
    /// All must hold.
    filters: Vec<Filter>,
}

#[derive(Deserialize)]
struct Filter {
    column: String,
    test: Test,
    values: Vec<String>,
    /// Of those values that are codes. They only go into labels.
    #[serde(default)]
    names: BTreeMap<String, String>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Test {
    Is,
    IsNot,
    /// It is one of the codes, or a descendant of one.
    IsUnder,
    AtLeast,
    AtMost,
    StartsWith,
    IsMissing,
    IsKnown,
}

impl Events {
    pub(super) fn conditions(&self, source: &Source) -> Result<Vec<String>> {
        self.filters
            .iter()
            .map(|filter| filter.condition(source.column(&filter.column)?, source.schema))
            .collect()
    }

    /// The columns whose values are tested, and not only whether they have one.
    pub(super) fn compared_columns(&self) -> impl Iterator<Item = &str> {
        self.filters
            .iter()
            .filter(|it| !matches!(it.test, Test::IsMissing | Test::IsKnown))
            .map(|it| it.column.as_str())
    }

    pub fn label(&self) -> String {
        let filters: Vec<String> = self.filters.iter().map(Filter::label).collect();
        let with = if filters.is_empty() { "" } else { " with " };
        format!("{}{with}{}", self.table, filters.join(" and "))
    }
}

impl Filter {
    fn condition(&self, column: &Column, schema: &Schema) -> Result<String> {
        let name = format!("t.{}", quoted(&column.name));
        let literals = || self.values.iter().map(|value| literal(column, value)).collect::<Result<Vec<_>>>();
        // A bound may lie outside the domain. A code that does is a slip, and its empty cohort would pass for a masked one.
        let mut codes = self.values.iter().filter_map(|value| column.ty.ordinal(&column.ty.parse(value)?));
        if matches!(self.test, Test::Is | Test::IsNot) && codes.any(|code| !column.domain.has_ordinal(code)) {
            return Err(format!("{} {}", column.name, column.rule()));
        }
        Ok(match (self.test, &self.values[..]) {
            (Test::IsMissing, _) => format!("{name} IS NULL"),
            (Test::IsKnown, _) => format!("{name} IS NOT NULL"),
            (_, []) => return Err(format!("give a value for {}", column.name)),
            (Test::Is, [value]) => format!("{name} = {}", literal(column, value)?),
            (Test::IsNot, [value]) => format!("{name} <> {}", literal(column, value)?),
            (Test::Is, _) => format!("{name} IN ({})", literals()?.join(", ")),
            (Test::IsNot, _) => format!("{name} NOT IN ({})", literals()?.join(", ")),
            (Test::IsUnder, _) => {
                let hierarchy = Names::of(schema, column).and_then(|names| names.hierarchy(schema));
                let hierarchy =
                    hierarchy.ok_or_else(|| format!("the codes of {} have no hierarchy", column.name))?;
                let ([table, ancestor, descendant], codes) = (hierarchy.map(quoted), literals()?.join(", "));
                format!(
                    "({name} IN ({codes}) OR {name} IN (SELECT {descendant} FROM {table} WHERE {ancestor} IN ({codes})))"
                )
            }
            (Test::AtLeast, [value]) => format!("{name} >= {}", literal(column, value)?),
            (Test::AtMost, [value]) => format!("{name} <= {}", literal(column, value)?),
            (Test::AtLeast | Test::AtMost, _) => return Err(format!("give one bound for {}", column.name)),
            (Test::StartsWith, prefixes) if matches!(column.ty, Type::Text { .. }) => {
                let test =
                    |prefix: &String| format!("LEFT({name}, {}) = {}", prefix.chars().count(), text(prefix));
                format!("({})", prefixes.iter().map(test).collect::<Vec<_>>().join(" OR "))
            }
            (Test::StartsWith, _) => return Err(format!("{} is not text", column.name)),
        })
    }

    fn label(&self) -> String {
        let plain = |code: &String| if code.contains(',') { format!("{code:?}") } else { code.clone() };
        let named =
            |code: &String| self.names.get(code).map_or(plain(code), |name| format!("{name} ({code})"));
        let (column, values) = (&self.column, Vec::from_iter(self.values.iter().map(named)).join(", "));
        match self.test {
            Test::Is => format!("{column} {values}"),
            Test::IsNot => format!("{column} not {values}"),
            Test::IsUnder => format!("{column} under {values}"),
            Test::AtLeast => format!("{column} from {values}"),
            Test::AtMost => format!("{column} up to {values}"),
            Test::StartsWith => format!("{column} starting {values}"),
            Test::IsMissing => format!("no {column}"),
            Test::IsKnown => format!("a known {column}"),
        }
    }
}

/// A value that was typed for `column`.
pub fn literal(column: &Column, typed: &str) -> Result<String> {
    Ok(match column.ty.parse(typed) {
        // It is surely a slip, and would give an empty cohort with no word of why.
        Some(Datum::Text(value)) if !column.domain.has_text(&value) => {
            return Err(format!("{} {}", column.name, column.rule()));
        }
        Some(Datum::Text(value)) => text(&value),
        Some(Datum::Boolean(value)) => value.to_string().to_uppercase(),
        Some(value @ (Datum::Date(_) | Datum::Timestamp(_))) => format!("{} '{value}'", column.ty),
        Some(value) => value.to_string(),
        None => return Err(format!("{typed:?} is no {} value for {}", column.ty, column.name)),
    })
}

pub fn text(value: &str) -> String {
    format!("'{}'", value.replace('\'', "''"))
}

/// A table's or a column's name as SQL needs it written.
pub fn quoted(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| first.is_ascii_lowercase())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !trefoil_sql::is_reserved(name);
    if is_plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}
