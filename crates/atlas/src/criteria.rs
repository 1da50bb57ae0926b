//! The records that one criterion describes.

use std::collections::BTreeSet;

use serde::Deserialize;
use serde_json::Value;

use crate::definition::{Attributes, Criterion, DateAdjustment, Group, Period};
use crate::domains::{Attribute, COMMON, DOMAINS, Domain, PERSON};
use crate::values::{self, all, in_concepts, in_range, plus};
use crate::writer::Writer;
use crate::{DefinitionError, Result};

/// The columns of every table of events. `sort_date` differs from `start_date` only for a period that the user has defined.
pub(crate) const EVENT: &str = "person_id, event_id, start_date, end_date, sort_date, visit_id, concept_id";

/// The attributes that are not conditions on a record.
const STRUCTURAL: [&str; 5] =
    ["CodesetId", "First", "CorrelatedCriteria", "DateAdjustment", "UserDefinedPeriod"];

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Selection {
    codeset_id: Option<u32>,
    is_exclusion: Option<bool>,
}

/// What a criterion's attributes ask for.
#[derive(Default)]
pub(crate) struct Conditions {
    /// Of the table's rows, before the first is chosen.
    sets: Vec<String>,
    /// Of the record `c`.
    record: Vec<String>,
    /// Of its person `r`. One row of `person` must pass them all.
    person: Vec<String>,
    /// Of its rows in other tables: what follows `FROM` to find those that pass.
    joined: Vec<String>,
}

/// The table of a criterion's records, with the columns [`EVENT`].
pub(crate) struct Records {
    pub table: String,
    /// Whether it also has the column `copies`. Circe's script joins `person` and other tables, and so lists a record once
    /// for each of their rows that passes. Several hospitals may have sent such a row.
    pub has_copies: bool,
}

/// What a reader of events does with several of one person and day.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reading {
    pub told_apart: Told,
    /// It matters how many they are.
    pub counts: bool,
    /// And how often Circe lists each.
    pub counts_copies: bool,
}

/// How far one day's events must be put in order, for a reader to get the same whichever of two peers it is given.
/// Ids never suffice, since several hospitals may use one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Told {
    /// The reader reads only whose an event is, and its day.
    #[default]
    Alike,
    ByEnd,
    ByVisit,
    ByConcept,
}

impl Told {
    /// For `sql` that reads an event under this `alias`.
    pub fn by(sql: &str, alias: &str) -> Told {
        let needed = |column| match column {
            "visit_id" | "visit_occurrence_id" => Told::ByVisit,
            "concept_id" => Told::ByConcept,
            _ => Told::ByEnd,
        };
        telling_columns(sql, alias).map(needed).max().unwrap_or_default()
    }
}

/// Whether a criterion asks for the first of a person's records.
pub(crate) fn is_first(criterion: &Criterion) -> bool {
    criterion.values().all(|attributes| attributes.get("First") == Some(&Value::Bool(true)))
}

/// The columns that `sql` reads of the event `alias`, and in which one day's events of a person may differ.
fn telling_columns<'s>(sql: &'s str, alias: &str) -> impl Iterator<Item = &'s str> {
    let names = sql.split(|it: char| !it.is_alphanumeric() && !"._".contains(it));
    let columns = names.filter_map(move |name| name.strip_prefix(alias)?.strip_prefix('.'));
    columns.filter(|it| !["person_id", "start_date", "period_start", "period_end"].contains(it))
}

impl Writer<'_> {
    /// Adds the table of a criterion's records.
    pub(crate) fn records(&mut self, criterion: &Criterion, reading: Reading) -> Result<Records> {
        let (1, Some((name, attributes))) = (criterion.len(), criterion.first_key_value()) else {
            return Err(DefinitionError::Invalid("a criterion must name one domain".to_owned()));
        };
        let domain = DOMAINS.iter().find(|domain| domain.name == name);
        let domain = domain.ok_or_else(|| DefinitionError::Unsupported(format!("the domain {name}")))?;
        let given = |name: &str| attributes.get(name).filter(|value| !value.is_null());
        let mut conditions = self.conditions(name, domain.attributes, attributes)?;
        let nested =
            given("CorrelatedCriteria").map(Group::deserialize).transpose()?.filter(|it| it.len() > 0);
        let copies = conditions.copies().filter(|_| reading.counts_copies || nested.is_some());
        let nested = nested.map(|group| self.nested(&group, copies.is_some())).transpose()?;
        if let Some(id) = given("CodesetId") {
            conditions.sets.push(self.in_set(domain.concept, u32::deserialize(id)?)?);
        }
        let period = given("UserDefinedPeriod").map(Period::deserialize).transpose()?.unwrap_or_default();
        let dates = defined_dates(&period, &mut conditions)?;
        // Circe adjusts no specimen, and drops a record that its adjustment makes end before it starts.
        let adjustment = given("DateAdjustment").filter(|_| name != "Specimen");
        conditions.record.extend(adjustment.map(|_| "c.end_date >= c.start_date".to_owned()));
        let (sets, mut filter) = (all(&conditions.sets), conditions.of_record());
        let mut columns = own_dates(domain, adjustment)?;
        if is_first(criterion) {
            let told_apart = (reading.told_apart.max(Told::by(&filter, "c")))
                .max(Told::by(nested.as_deref().unwrap_or_default(), "e"))
                .max(if adjustment.is_some() { Told::ByEnd } else { Told::Alike });
            let is_first = first_of_person(domain, Reading { told_apart, ..reading }, &filter);
            columns += &format!(", {is_first} AS is_first");
            filter = format!("c.is_first AND {filter}");
        }
        let Domain { table, id, concept, .. } = domain;
        let visit = if domain.has_visits { "visit_occurrence_id" } else { "CAST(NULL AS INTEGER)" };
        let (has_copies, copies) =
            (copies.is_some(), copies.map_or(String::new(), |it| format!(", {it} AS copies")));
        let rows = match domain.name {
            // Several hospitals may report one death, and disagree about its day.
            "Death" => format!(
                "(SELECT person_id, MIN(death_date) AS death_date, MIN({concept}) AS {concept} FROM death WHERE {sets} GROUP BY person_id) d"
            ),
            _ => format!("{table} WHERE {sets}"),
        };
        let table = self.add(
            table,
            format!(
                "SELECT person_id, {id} AS event_id, {dates}, start_date AS sort_date, {visit} AS visit_id, \
                 COALESCE({concept}, 0) AS concept_id{copies}\nFROM (SELECT *, {columns} FROM {rows}) c\nWHERE {filter}"
            ),
        );
        let records = Records { table, has_copies };
        Ok(if let Some(nested) = nested { self.passing(records, &nested) } else { records })
    }

    /// What `attributes` ask of a record of the domain `name`, which has the attributes `known` beside the common ones.
    pub(crate) fn conditions(
        &mut self,
        name: &str,
        known: &[(&str, Attribute)],
        attributes: &Attributes,
    ) -> Result<Conditions> {
        let mut conditions = Conditions::default();
        let asks = |value: &Value| {
            !matches!(value, Value::Null | Value::Bool(false)) && *value != Value::Array(Vec::new())
        };
        for (key, value) in
            attributes.iter().filter(|(key, value)| asks(value) && !STRUCTURAL.contains(&key.as_str()))
        {
            let stem = key.strip_suffix("CS").or(key.strip_suffix("Exclude")).unwrap_or(key);
            let Some(&(_, attribute)) = known.iter().chain(COMMON).find(|(known, _)| *known == stem) else {
                return Err(DefinitionError::Unsupported(format!("the attribute {key} of {name}")));
            };
            let is_excluded = attributes.get(&format!("{key}Exclude")) == Some(&Value::Bool(true));
            let mut membership = |column: &str| {
                if key.ends_with("CS") {
                    return self.in_selection(column, value);
                }
                Ok(format!("{}{}", if is_excluded { "NOT " } else { "" }, in_concepts(column, value)?))
            };
            let Conditions { sets, record, person, joined } = &mut conditions;
            match attribute {
                _ if key.ends_with("Exclude") => {}
                Attribute::SourceSet(column) => sets.push(self.in_set(column, u32::deserialize(value)?)?),
                Attribute::Reported(column) => sets.push(membership(column)?),
                Attribute::Concepts(column) => record.push(membership(column)?),
                Attribute::Related(PERSON, column) => person.push(membership(column)?),
                Attribute::Related(..) if value["IsExclusion"] == true && value["CodesetId"].is_null() => {
                    return Err(DefinitionError::Unsupported(format!(
                        "{key} as an exclusion without a concept set"
                    )));
                }
                Attribute::Related(rows, column) => {
                    joined.push(format!("{rows} AND {}", membership(column)?))
                }
                Attribute::Age(date) => {
                    person.push(in_range(
                        &format!("EXTRACT(YEAR FROM {date}) - r.year_of_birth"),
                        value,
                        values::integer,
                    )?);
                }
                Attribute::Integer(tested) => record.push(in_range(tested, value, values::integer)?),
                Attribute::Decimal(tested) => record.push(in_range(tested, value, values::decimal)?),
                Attribute::Date(tested) => record.push(in_range(tested, value, values::date)?),
                Attribute::Text(tested) => record.push(values::has_text(tested, value)?),
                Attribute::Flag(condition) => record.push(condition.to_owned()),
            }
        }
        Ok(conditions)
    }

    fn in_selection(&mut self, column: &str, selection: &Value) -> Result<String> {
        let Selection { codeset_id: Some(id), is_exclusion } = Selection::deserialize(selection)? else {
            let not = if selection["IsExclusion"] == true { "" } else { "NOT " };
            return Ok(format!("{column} IS {not}NULL"));
        };
        Ok(format!("{}{}", if is_exclusion == Some(true) { "NOT " } else { "" }, self.in_set(column, id)?))
    }
}

impl Conditions {
    /// Asks that there be a row of `person`, whatever it is like.
    pub fn require_person(&mut self) {
        if self.person.is_empty() {
            self.person.push("TRUE".to_owned());
        }
    }

    /// That the record `c` and its person are as asked.
    pub fn of_record(&self) -> String {
        let joined = self.joins().map(|rows| format!("EXISTS (SELECT 1 FROM {rows})"));
        all(&self.record.iter().cloned().chain(joined).collect::<Vec<_>>())
    }

    /// How often Circe lists the record `c`, if it joins anything.
    fn copies(&self) -> Option<String> {
        self.joins().map(|rows| format!("(SELECT COUNT(*) FROM {rows})")).reduce(|a, b| format!("{a} * {b}"))
    }

    fn joins(&self) -> impl Iterator<Item = String> {
        let person = (!self.person.is_empty()).then(|| format!("{PERSON} AND {}", all(&self.person)));
        self.joined.iter().cloned().chain(person)
    }
}

/// That a row is its person's first. Ties are broken only as far as the reader or the record's own `filter` could tell,
/// since that costs gates.
fn first_of_person(domain: &Domain, reading: Reading, filter: &str) -> String {
    let (start, told) = (domain.start, reading.told_apart);
    if told == Told::Alike && !reading.counts {
        return format!("{start} = MIN({start}) OVER (PARTITION BY person_id)");
    }
    let mut order = vec![start];
    // A person has one death by now.
    if told != Told::Alike && domain.name != "Death" {
        order.extend([domain.id, domain.end]);
        order.extend((told >= Told::ByVisit && domain.has_visits).then_some("visit_occurrence_id"));
        order.extend((told >= Told::ByConcept).then_some(domain.concept));
        let tested = telling_columns(filter, "c").filter(|it| *it != "end_date" && !order.contains(it));
        order.extend(BTreeSet::from_iter(tested));
    }
    format!("ROW_NUMBER() OVER (PARTITION BY person_id ORDER BY {}) = 1", order.join(", "))
}

/// The columns `start_date` and `end_date` of a table's row.
fn own_dates(domain: &Domain, adjustment: Option<&Value>) -> Result<String> {
    let (mut start, mut end) = (domain.start.to_owned(), domain.end.to_owned());
    if let Some(adjustment) = adjustment.map(DateAdjustment::deserialize).transpose()? {
        let date = |chosen: &Option<String>, usual| match chosen.as_deref().map(str::to_uppercase).as_deref()
        {
            None => Ok(usual),
            // Circe only adds the offsets to a death's dates.
            Some("START_DATE" | "END_DATE") if domain.name == "Death" => Ok(usual),
            Some("START_DATE") => Ok(domain.start),
            Some("END_DATE") => Ok(domain.end),
            Some(other) => Err(DefinitionError::Unsupported(format!("the adjustment to {other}"))),
        };
        start = plus(date(&adjustment.start_with, domain.start)?, adjustment.start_offset);
        end = plus(date(&adjustment.end_with, domain.end)?, adjustment.end_offset);
    }
    Ok(format!("{start} AS start_date, {end} AS end_date"))
}

/// The dates of the event. Those that the user has defined must lie within the record's own.
fn defined_dates(period: &Period, conditions: &mut Conditions) -> Result<String> {
    let mut columns = Vec::new();
    for (defined, name) in [(&period.start_date, "start_date"), (&period.end_date, "end_date")] {
        let day = defined.as_deref().map(values::date_of).transpose()?;
        conditions.record.extend(day.iter().map(|day| format!("{day} BETWEEN c.start_date AND c.end_date")));
        columns.push(day.map_or(name.to_owned(), |day| format!("{day} AS {name}")));
    }
    Ok(columns.join(", "))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use crate::Definition;

    #[test]
    fn attributes_mean_what_they_do_in_java() {
        let day = json!({"Op": "lte", "Value": "2020-01-01"});
        for (criterion, expected) in [
            (
                json!({"VisitOccurrence": {"DateAdjustment": {"StartOffset": 2}}}),
                "c.end_date >= c.start_date",
            ),
            (json!({"Specimen": {"DateAdjustment": {"StartOffset": 2}}}), "specimen_date AS start_date"),
            (json!({"Death": {"DateAdjustment": {"StartWith": "END_DATE"}}}), "death_date AS start_date"),
            (json!({"Measurement": {"UnitCS": {}}}), "unit_concept_id IS NOT NULL"),
            (json!({"Measurement": {"UnitCS": {"IsExclusion": true}}}), "unit_concept_id IS NULL"),
            (json!({"Measurement": {"ValueAsNumber": {"Op": "lte", "Value": 0.03125}}}), "<= 0.0313"),
            (json!({"DrugExposure": {"OccurrenceEndDate": day}}), "c.start_date <= DATE"),
            (json!({"VisitDetail": {"Age": {"Op": "gte", "Value": 18}}}), "YEAR FROM c.end_date"),
        ] {
            let entry = json!({
                "CriteriaList": [criterion], "ObservationWindow": {"PriorDays": 0, "PostDays": 0},
                "PrimaryCriteriaLimit": {"Type": "All"},
            });
            let text = json!({"ConceptSets": [], "PrimaryCriteria": entry}).to_string();
            let sql = Definition::parse(&text).unwrap().cohort().unwrap();
            assert!(sql.contains(expected), "{expected}: {sql}");
        }
    }
}
