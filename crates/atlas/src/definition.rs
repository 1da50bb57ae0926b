//! A cohort definition, in the shape of Circe's JSON.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};

use crate::Result;

/// Who enters a cohort and when, who of those is kept, and when they leave.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Definition {
    #[serde(default, deserialize_with = "or_default")]
    pub(crate) concept_sets: Vec<ConceptSet>,
    pub(crate) primary_criteria: PrimaryCriteria,
    pub(crate) additional_criteria: Option<Group>,
    #[serde(default, deserialize_with = "or_default")]
    pub(crate) qualified_limit: Limit,
    #[serde(default, deserialize_with = "or_default")]
    pub(crate) inclusion_rules: Vec<InclusionRule>,
    #[serde(default, deserialize_with = "or_default")]
    pub(crate) expression_limit: Limit,
    pub(crate) end_strategy: Option<EndStrategy>,
    #[serde(default, deserialize_with = "or_default")]
    pub(crate) censoring_criteria: Vec<Criterion>,
    #[serde(default, deserialize_with = "or_default")]
    pub(crate) collapse_settings: Collapse,
    #[serde(default, deserialize_with = "or_default")]
    pub(crate) censor_window: Period,
}

impl Definition {
    /// Reads what ATLAS exports, or what its WebAPI serves, which has that under `expression`.
    pub fn parse(json: &str) -> Result<Definition> {
        let whole: Value = serde_json::from_str(json.trim_start_matches('\u{feff}'))?;
        Ok(match whole.get("expression") {
            Some(Value::String(text)) => serde_json::from_str(text)?,
            inner => Definition::deserialize(inner.unwrap_or(&whole))?,
        })
    }
}

/// Circe writes `null` for much that it could leave out.
fn or_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> std::result::Result<T, D::Error> {
    Ok(Option::deserialize(from)?.unwrap_or_default())
}

/// ATLAS has written numbers in quotes.
fn integer<'de, D: Deserializer<'de>>(from: D) -> std::result::Result<Option<i32>, D::Error> {
    match Value::deserialize(from)? {
        Value::String(text) if text.is_empty() => Ok(None),
        Value::String(text) => text.trim().parse().map(Some).map_err(serde::de::Error::custom),
        other => Option::deserialize(other).map_err(serde::de::Error::custom),
    }
}

fn integer_or_zero<'de, D: Deserializer<'de>>(from: D) -> std::result::Result<i64, D::Error> {
    Ok(integer(from)?.unwrap_or(0).into())
}

#[derive(Debug, Deserialize)]
pub(crate) struct ConceptSet {
    pub id: u32,
    #[serde(default, deserialize_with = "or_default")]
    pub expression: ConceptSetExpression,
}

#[derive(Debug, Default, Deserialize)]
pub(crate) struct ConceptSetExpression {
    #[serde(default, deserialize_with = "or_default")]
    pub items: Vec<ConceptSetItem>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct ConceptSetItem {
    pub concept: Concept,
    #[serde(default, deserialize_with = "or_default")]
    pub is_excluded: bool,
    #[serde(default, deserialize_with = "or_default")]
    pub include_descendants: bool,
    #[serde(default, deserialize_with = "or_default")]
    pub include_mapped: bool,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Concept {
    #[serde(rename = "CONCEPT_ID")]
    pub id: i64,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct PrimaryCriteria {
    pub criteria_list: Vec<Criterion>,
    #[serde(default, deserialize_with = "or_default")]
    pub observation_window: Observed,
    #[serde(default, deserialize_with = "or_default")]
    pub primary_criteria_limit: Limit,
}

/// How long a person is observed without a break around an event.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct Observed {
    #[serde(default, deserialize_with = "integer_or_zero")]
    pub prior_days: i64,
    #[serde(default, deserialize_with = "integer_or_zero")]
    pub post_days: i64,
}

/// Which of a person's events go on to the next stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(tag = "Type")]
pub(crate) enum Limit {
    #[default]
    #[serde(alias = "FIRST", alias = "first")]
    First,
    #[serde(alias = "LAST", alias = "last")]
    Last,
    #[serde(alias = "ALL", alias = "all")]
    All,
}

/// The name of a domain, such as `DrugExposure`, with what its records must be like.
pub(crate) type Criterion = BTreeMap<String, Attributes>;

/// They differ by domain (see `domains`).
pub(crate) type Attributes = Map<String, Value>;

#[derive(Debug, Deserialize)]
pub(crate) struct InclusionRule {
    pub name: Option<String>,
    pub expression: Group,
}

/// Conditions on an event, of which so many must hold.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(crate) struct Group {
    #[serde(rename = "Type")]
    pub quantifier: Quantifier,
    #[serde(default, deserialize_with = "integer")]
    pub count: Option<i32>,
    #[serde(default, deserialize_with = "or_default")]
    pub criteria_list: Vec<Correlated>,
    #[serde(default, deserialize_with = "or_default")]
    pub demographic_criteria_list: Vec<Attributes>,
    #[serde(default, deserialize_with = "or_default")]
    pub groups: Vec<Group>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub(crate) enum Quantifier {
    All,
    Any,
    AtLeast,
    AtMost,
}

/// That an event has so many other records around it.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(crate) struct Correlated {
    pub criteria: Criterion,
    pub start_window: Option<Window>,
    pub end_window: Option<Window>,
    pub occurrence: Option<Occurrence>,
    #[serde(default, deserialize_with = "or_default")]
    pub restrict_visit: bool,
    #[serde(default, deserialize_with = "or_default")]
    pub ignore_observation_period: bool,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(crate) struct Window {
    pub start: Endpoint,
    pub end: Endpoint,
    /// Whether days are counted from the end of the index event.
    pub use_index_end: Option<bool>,
    /// Whether it is the other record's end that must lie in the window.
    pub use_event_end: Option<bool>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(crate) struct Endpoint {
    /// Without any, it is as far as the person is observed.
    #[serde(default, deserialize_with = "integer")]
    pub days: Option<i32>,
    /// -1 for before, and 1 for after.
    #[serde(deserialize_with = "integer_or_zero")]
    pub coeff: i64,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(crate) struct Occurrence {
    /// 0 for exactly, 1 for at most, and 2 for at least.
    #[serde(rename = "Type", deserialize_with = "integer_or_zero")]
    pub comparison: i64,
    #[serde(default, deserialize_with = "integer_or_zero")]
    pub count: i64,
    #[serde(default, deserialize_with = "or_default")]
    pub is_distinct: bool,
    pub count_column: Option<String>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all_fields = "PascalCase", deny_unknown_fields)]
pub(crate) enum EndStrategy {
    /// So many days after the event's start or end.
    DateOffset {
        date_field: Option<String>,
        #[serde(default, deserialize_with = "integer_or_zero")]
        offset: i64,
    },
    /// At the end of a spell of exposure to some drugs.
    CustomEra {
        drug_codeset_id: u32,
        #[serde(default, deserialize_with = "integer_or_zero")]
        gap_days: i64,
        #[serde(default, deserialize_with = "integer_or_zero")]
        offset: i64,
        #[serde(default, deserialize_with = "integer")]
        days_supply_override: Option<i32>,
    },
}

#[derive(Debug, Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct Collapse {
    /// A person's entries that are at most so many days apart become one.
    #[serde(default, deserialize_with = "integer_or_zero")]
    pub era_pad: i64,
}

#[derive(Debug, Default, Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(crate) struct Period {
    pub start_date: Option<String>,
    pub end_date: Option<String>,
}

/// Makes each of a record's dates another of them, and so many days.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(crate) struct DateAdjustment {
    pub start_with: Option<String>,
    pub end_with: Option<String>,
    #[serde(default, deserialize_with = "integer_or_zero")]
    pub start_offset: i64,
    #[serde(default, deserialize_with = "integer_or_zero")]
    pub end_offset: i64,
}
