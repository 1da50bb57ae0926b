//! Definitions on a network that is not OMOP's. The stages are the same; only the records come from elsewhere.
//!
//! A criterion names a table, and its attributes name columns. A concept has its column as `DOMAIN_ID` and its value as
//! `CONCEPT_CODE`. A patient is observed from their first record to their last, or to their death.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Value;
use trefoil_schema::{Column, Datum, Table, Type, quoted};

use crate::criteria::{Reading, tells_events_apart};
use crate::definition::{Attributes, Concept, ConceptSet, ConceptSetItem, Group, Observed};
use crate::model::{Kind, Model, People, Source, dating, day_in};
use crate::stages::Writer;
use crate::values::{self, all, in_range, plus};
use crate::{DefinitionError, Result};

/// Every record lies in its patient's one period, so no criterion has to ask. And records have no visits.
pub(crate) fn adapt(json: &mut Value) -> Result<()> {
    match json {
        Value::Array(items) => items.iter_mut().try_for_each(adapt),
        Value::Object(object) => {
            let counted = object.get("CountColumn").and_then(Value::as_str).unwrap_or_default();
            if object.get("RestrictVisit") == Some(&Value::Bool(true))
                || counted.to_uppercase().contains("VISIT")
            {
                return Err(DefinitionError::Unsupported("outside OMOP, the visit of a record".to_owned()));
            }
            if object.contains_key("Criteria") {
                object.insert("IgnoreObservationPeriod".to_owned(), true.into());
            }
            object.values_mut().try_for_each(adapt)
        }
        _ => Ok(()),
    }
}

impl Writer<'_> {
    /// As [`Writer::events`].
    pub(crate) fn table_events(
        &mut self,
        model: &Model,
        name: &str,
        attributes: &Attributes,
        reading: Reading,
    ) -> Result<String> {
        let Some(Kind { source, .. }) = model.kinds.iter().find(|kind| kind.name == name) else {
            let known: Vec<&str> = model.kinds.iter().map(|kind| &*kind.name).collect();
            return Err(invalid(format!("this network has no {name}; its records are {}", known.join(", "))));
        };
        let given = |name: &str| attributes.get(name).filter(|value| !value.is_null());
        let nested = given("CorrelatedCriteria").map(Group::deserialize).transpose()?;
        let nested = nested.map(|group| self.group(&group, Observed::default())).transpose()?;
        let set = given("CodesetId").map(|id| self.concept_set(u32::deserialize(id)?)).transpose()?;

        let Source { table, patient, start, end } = source;
        let mut chosen: Vec<String> = set.iter().map(|set| in_set(table, set)).collect::<Result<_>>()?;
        if dating(table).is_none() {
            chosen.push(format!("{start} IS NOT NULL"));
        }
        let mut filter = conditions(model, Some(table), "c", attributes)?;
        let end = end.as_ref().unwrap_or(start);
        let mut columns = format!("{patient} AS event_person, {start} AS event_start, {end} AS event_end");
        if given("First") == Some(&Value::Bool(true)) {
            let tells_apart =
                reading.tells_apart || nested.as_ref().is_some_and(|it| tells_events_apart(it, "e"));
            let order = if tells_apart && end != start { format!("{start}, {end}") } else { start.clone() };
            columns +=
                &format!(", ROW_NUMBER() OVER (PARTITION BY {patient} ORDER BY {order}) = 1 AS is_first");
            filter.insert(0, "c.is_first".to_owned());
        }
        let coded = set.and_then(|set| set.expression.items.first()?.concept.text("DOMAIN_ID"));
        let records = self.add(
            "records",
            format!(
                "SELECT event_person AS person_id, 0 AS event_id, event_start AS start_date, event_end AS end_date, \
                 event_start AS sort_date, CAST(NULL AS INTEGER) AS visit_id, {} AS concept_id\n\
                 FROM (SELECT *, {columns} FROM {} WHERE {}) c\nWHERE {}",
                coded.map_or("0".to_owned(), quoted),
                quoted(&table.name),
                all(&chosen),
                all(&filter)
            ),
        );
        Ok(nested.map_or(records.clone(), |nested| self.passing_in_a_period(&records, &nested)))
    }

    /// As [`Writer::observed`].
    pub(crate) fn observed_by_records(&mut self, model: &Model, events: &str, observed: Observed) -> String {
        let (dated, deaths): (Vec<_>, Vec<_>) =
            model.kinds.iter().map(|kind| &kind.source).partition(|source| dating(&source.table).is_some());
        let mut extreme = |function: &str, sources: &[&Source]| {
            let days = |Source { table, patient, start, .. }: &&Source| {
                format!("SELECT {patient} AS person_id, {start} AS day FROM {}", quoted(&table.name))
            };
            let days = self.add("days", sources.iter().map(days).collect::<Vec<_>>().join("\nUNION ALL "));
            format!("(SELECT {function}(day) FROM {days} o WHERE o.person_id = e.person_id)")
        };
        let start = extreme("MIN", if dated.is_empty() { &deaths } else { &dated });
        let ends = [&dated, &deaths].into_iter().filter(|it| !it.is_empty()).map(|it| extreme("MAX", it));
        let end = format!("GREATEST({})", ends.collect::<Vec<_>>().join(", "));
        let mut conditions = Vec::new();
        if observed.prior_days > 0 {
            conditions.push(format!("period_start <= {}", plus("start_date", -observed.prior_days)));
        }
        if observed.post_days > 0 {
            conditions.push(format!("period_end >= {}", plus("start_date", observed.post_days)));
        }
        let with_periods =
            format!("SELECT e.*,\n  {start} AS period_start,\n  {end} AS period_end\nFROM {events} e");
        self.add("observed", format!("SELECT * FROM ({with_periods}) e WHERE {}", all(&conditions)))
    }

    /// The query for the spans of the records in a concept set, which last `days` or as long as they say, and `offset` more.
    pub(crate) fn table_spans(
        &self,
        model: &Model,
        id: u32,
        days: Option<i32>,
        offset: i64,
    ) -> Result<String> {
        let set = self.concept_set(id)?;
        let kind = model.kinds.iter().find(|kind| kind.may_hold(set));
        let Source { table, patient, start, end } =
            &kind.ok_or_else(|| invalid("no table has the codes of the exposure".to_owned()))?.source;
        let end = days.map(|days| plus(start, days.into())).or(end.clone()).unwrap_or(start.clone());
        Ok(format!(
            "SELECT {patient} AS person_id, {start} AS start_date, {} AS end_date FROM {} WHERE {}",
            plus(&end, offset),
            quoted(&table.name),
            in_set(table, set)?
        ))
    }
}

impl<'a> Writer<'a> {
    fn concept_set(&self, id: u32) -> Result<&'a ConceptSet> {
        match self.definition.concept_sets.iter().filter(|set| set.id == id).collect::<Vec<_>>()[..] {
            [set] => Ok(set),
            _ => Err(invalid(format!("it does not have exactly one concept set {id}"))),
        }
    }
}

/// What a demographic criterion asks of the event `e`.
pub(crate) fn demographic(model: &Model, attributes: &Attributes) -> Result<String> {
    Ok(format!("({})", all(&conditions(model, None, "e", attributes)?)))
}

/// What `attributes` ask of `alias`, which is a row of `table` or else an index event, and of its person.
fn conditions(
    model: &Model,
    table: Option<&Table>,
    alias: &str,
    attributes: &Attributes,
) -> Result<Vec<String>> {
    let names = if table.is_some() { ["event_person", "event_start"] } else { ["person_id", "start_date"] };
    let [person, start] = names.map(|name| format!("{alias}.{name}"));
    let people = model.people.as_ref();
    let (mut own, mut personal) = (Vec::new(), Vec::new());
    for (key, value) in attributes {
        let asks = !matches!(value, Value::Null | Value::Bool(false)) && *value != Value::Array(Vec::new());
        match key.as_str() {
            _ if !asks => {}
            "CodesetId" | "First" | "CorrelatedCriteria" if table.is_some() => {}
            "OccurrenceStartDate" => own.push(in_range(&start, value, values::date)?),
            "Age" if let Some(born) = people.and_then(|people| people.birth_year.as_ref()) => {
                personal.push(in_range(
                    &format!("EXTRACT(YEAR FROM {start}) - {born}"),
                    value,
                    values::integer,
                )?);
            }
            _ if let Some(column) = table.and_then(|it| it.column(key)) => own.push(test(column, value)?),
            _ if let Some(column) = people.and_then(|it| it.table.column(key)) => {
                personal.push(test(column, value)?)
            }
            _ => return Err(DefinitionError::Unsupported(format!("on this network, the attribute {key}"))),
        }
    }
    if let Some(People { table, patient, .. }) = people.filter(|_| !personal.is_empty()) {
        let table = quoted(&table.name);
        own.push(format!(
            "EXISTS (SELECT 1 FROM {table} r WHERE r.{patient} = {person} AND {})",
            all(&personal)
        ));
    }
    Ok(own)
}

/// That a column is in a list of concepts, or in a range.
fn test(column: &Column, value: &Value) -> Result<String> {
    match (value, column.ty) {
        (Value::Array(_), _) => {
            let concepts = Vec::<Concept>::deserialize(value)?;
            any_of(|_| Some(column), concepts.iter().map(|concept| (concept, false)))
        }
        (_, Type::Date | Type::Timestamp) => in_range(&day_in(column), value, values::date),
        (_, Type::Text { .. }) => values::has_text(&quoted(&column.name), value),
        _ => in_range(&quoted(&column.name), value, values::decimal),
    }
}

/// That a row of `table` has a code which the set includes, and none that it excludes.
pub(crate) fn in_set(table: &Table, set: &ConceptSet) -> Result<String> {
    let (excluded, included): (Vec<_>, Vec<_>) =
        set.expression.items.iter().partition(|item| item.is_excluded);
    let any = |items: &[&ConceptSetItem]| {
        let column = |concept: &Concept| table.column(concept.text("DOMAIN_ID")?);
        any_of(column, items.iter().map(|item| (&item.concept, item.include_descendants)))
    };
    if excluded.is_empty() {
        return any(&included);
    }
    Ok(format!("{} AND {} IS NOT TRUE", any(&included)?, any(&excluded)?))
}

/// Each concept comes with whether its descendants count. Those of a text are the texts that begin with it. A concept
/// with a `GROUP_COLUMN` stands for the codes that have it in that column of the public table `VOCABULARY_ID`.
fn any_of<'a>(
    column_of: impl Fn(&Concept) -> Option<&'a Column>,
    concepts: impl Iterator<Item = (&'a Concept, bool)>,
) -> Result<String> {
    let (mut tests, mut lists) = (Vec::new(), BTreeMap::<String, Vec<String>>::new());
    for (concept, has_descendants) in concepts {
        let code = concept.text("CONCEPT_CODE").map_or_else(|| concept.id.to_string(), str::to_owned);
        let column =
            column_of(concept).ok_or_else(|| invalid(format!("the code {code} is of another table")))?;
        let name = quoted(&column.name);
        match (concept.text("VOCABULARY_ID"), concept.text("GROUP_COLUMN"), column.ty) {
            (Some(table), Some(group), _) => {
                let (table, group) = (quoted(table), quoted(group));
                tests.push(format!("{name} IN (SELECT {name} FROM {table} WHERE {group} = {})", text(&code)));
            }
            (_, _, Type::Text { .. }) if has_descendants => {
                let prefix = code.replace('\\', "\\\\").replace('%', "\\%").replace('_', "\\_");
                tests.push(format!("{name} LIKE {}", text(&format!("{prefix}%"))));
            }
            _ => {
                let value = column.ty.parse(&code);
                let value =
                    value.ok_or_else(|| invalid(format!("'{code}' is no value of {}", column.name)))?;
                lists.entry(name).or_default().push(literal(&value));
            }
        }
    }
    tests.extend(lists.iter().map(|(name, list)| format!("{name} IN ({})", list.join(", "))));
    Ok(if tests.is_empty() { "FALSE".to_owned() } else { format!("({})", tests.join(" OR ")) })
}

/// A value, as SQL.
pub fn literal(value: &Datum) -> String {
    match value {
        Datum::Integer(_) | Datum::Decimal { .. } => value.to_string(),
        Datum::Boolean(holds) => holds.to_string(),
        _ => text(&value.to_string()),
    }
}

fn text(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn invalid(why: String) -> DefinitionError {
    DefinitionError::Invalid(why)
}
