//! A cohort's definition, and the queries that count it step by step and by strata. All SQL that the page's forms stand for is
//! written in this module.
//!
//! It follows from the schema alone. Every join is on the patient and every window is around the index date, so
//! the planner answers by scans. Every row of the answer is a count of distinct patients, so the disclosure policy
//! has only to compare it with the least cell.

mod atlas;
mod filter;
mod named;
#[cfg(test)]
mod random;
mod rule;
mod strata;
mod study;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use trefoil_schema::{Column, Domain, Schema, Table, Type};

pub use atlas::Atlas;
use filter::Events;
pub use filter::quoted;
pub use named::{Named, Saving};
use rule::Rule;
use strata::Stratum;
pub use strata::{MAX_GROUPS, values_of};
pub use study::Study;

const MAX_RULES: usize = 20;
const MAX_ALTERNATIVES: usize = 10;
/// One small count should not withhold the others.
const SUPPRESS: &str = "SET small_cells = 'suppress';\n";
/// A label is a value of the answer, and a text there has a bounded width.
const LABEL_BYTES: usize = 120;

/// What is wrong with a definition, in words for the researcher.
type Result<T> = std::result::Result<T, String>;

#[derive(Deserialize)]
pub struct Cohort {
    /// A patient enters on the day of their first such event: the index date.
    entry: Events,
    /// Or of one of these, if that comes earlier.
    #[serde(default)]
    or: Vec<Events>,
    /// Applied in order.
    rules: Vec<Rule>,
    /// What the patients who remain are counted by.
    strata: Vec<Stratum>,
}

#[derive(Debug, Serialize)]
pub struct Query {
    /// It counts the patients of each step.
    sql: String,
    /// It counts those who remain by their strata, if there are any.
    strata: Option<String>,
    /// Each step in words. The answer lacks the steps that leave too few patients.
    steps: Vec<String>,
    /// A query of those who remain, which can be saved as a [`Named`] cohort.
    members: String,
}

impl Cohort {
    /// The steps' answer has the columns `step`, `criterion` and `patients`. Step 0 is the entry, and step n is what
    /// rule n leaves.
    ///
    /// The strata are a query of their own. In one answer with them, each step would be their subtotal, which
    /// self-service masks as soon as one stratum is small.
    pub fn query(&self, schema: &Schema) -> Result<Query> {
        if self.rules.len() > MAX_RULES {
            return Err(format!("a cohort has at most {MAX_RULES} rules"));
        }
        let key = Source::of(schema, &self.entry.table)?.key();
        let (mut views, mut steps) = (vec![self.entry_view(schema, &key)?], vec![self.entry_label()]);
        for (before, rule) in self.rules.iter().enumerate() {
            let condition = rule.condition(schema).map_err(|why| format!("rule {}: {why}", before + 1))?;
            views.push(format!(
                "step_{} AS (\n  SELECT * FROM step_{before} c\n  WHERE {condition}\n)",
                before + 1
            ));
            steps.push(rule.label());
        }
        let members =
            format!("WITH {}\nSELECT {key}, index_date FROM step_{}", views.join(", "), self.rules.len());

        let count = format!("COUNT(DISTINCT {key}) AS patients");
        let step = |(number, label): (usize, &String)| {
            let label = filter::text(&label[..label.floor_char_boundary(LABEL_BYTES)]);
            format!("SELECT {number} AS step, {label} AS criterion,\n  {count} FROM step_{number}")
        };
        let counts = Vec::from_iter(steps.iter().enumerate().map(step)).join("\nUNION ALL ");
        let with = format!("{SUPPRESS}WITH {}", views.join(", "));

        let columns = strata::columns(&self.strata, &self.entries(), schema)?;
        let strata = (!columns.is_empty()).then(|| {
            let values =
                String::from_iter(columns.iter().map(|it| format!(",\n    {} AS {}", it.value, it.name)));
            let groups =
                String::from_iter(columns.iter().map(|it| format!("\n  {} AS {},", it.group(), it.name)));
            let by = Vec::from_iter((1..=columns.len()).map(|place| place.to_string())).join(", ");
            format!(
                "{with}, strata AS (\n  SELECT {key}{values}\n  FROM step_{} c\n)\n\
                 SELECT{groups}\n  {count} FROM strata\nGROUP BY {by} ORDER BY {by}",
                self.rules.len()
            )
        });
        Ok(Query { sql: format!("{with}\n{counts}\nORDER BY 1"), strata, steps, members })
    }

    fn entries(&self) -> Vec<&Events> {
        [&self.entry].into_iter().chain(&self.or).collect()
    }

    fn entry_view(&self, schema: &Schema, key: &str) -> Result<String> {
        if self.or.len() >= MAX_ALTERNATIVES {
            return Err(format!("the entry event can have {MAX_ALTERNATIVES} alternatives at most"));
        }
        let rows = self.entries().into_iter().map(|entry| entry_rows(schema, entry));
        let (date, rows) =
            match &rows.collect::<Result<Vec<_>>>().map_err(|why| format!("entry event: {why}"))?[..] {
                [only] => only.clone(),
                several => {
                    let selects = several
                        .iter()
                        .map(|(date, rows)| format!("SELECT {key}, {date} AS entry_date FROM {rows}"));
                    (
                        "entry_date".to_owned(),
                        format!("(\n  {}\n  ) events", Vec::from_iter(selects).join("\n  UNION ALL ")),
                    )
                }
            };
        Ok(format!("step_0 AS (\n  SELECT {key}, MIN({date}) AS index_date FROM {rows}\n  GROUP BY {key}\n)"))
    }

    fn entry_label(&self) -> String {
        format!("First in {}", Vec::from_iter(self.entries().into_iter().map(Events::label)).join("; or in "))
    }
}

/// The date of such events, and what follows `FROM` in a query of them.
fn entry_rows(schema: &Schema, entry: &Events) -> Result<(String, String)> {
    let source = Source::of(schema, &entry.table)?;
    let date = source.date().ok_or_else(|| format!("{} is not kept by date", entry.table))?;
    let mut terms = entry.conditions(&source)?;
    // An event without a patient or a date is no entry.
    let nullable = [source.patient(), date].into_iter().filter(|it| it.nullable);
    terms.extend(nullable.map(|it| format!("t.{} IS NOT NULL", quoted(&it.name))));
    let filter = if terms.is_empty() { String::new() } else { format!("\n  WHERE {}", terms.join(" AND ")) };
    Ok((quoted(&date.name), format!("{} t{filter}", quoted(&entry.table))))
}

/// A table whose rows belong to patients. In the SQL its row is `t`, and the cohort's row is `c`.
struct Source<'a> {
    schema: &'a Schema,
    table: &'a Table,
}

impl<'a> Source<'a> {
    fn of(schema: &'a Schema, name: &str) -> Result<Source<'a>> {
        let table = schema.tables.iter().find(|table| table.name == name && is_about_patients(table));
        Ok(Source { schema, table: table.ok_or_else(|| format!("{name} is no table of patients' rows"))? })
    }

    fn patient(&self) -> &'a Column {
        &self.table.columns[self.table.patient_column().expect("the table is about patients")]
    }

    fn key(&self) -> String {
        quoted(&self.patient().name)
    }

    /// The date that its rows are kept in the order of.
    fn date(&self) -> Option<&'a Column> {
        Some(&self.table.columns[self.table.order_column?]).filter(|column| column.ty == Type::Date)
    }

    fn column(&self, name: &str) -> Result<&'a Column> {
        let number = self.table.column_number(name);
        let column =
            &self.table.columns[number.ok_or_else(|| format!("{} has no {name}", self.table.name))?];
        if column.likely_identifies() {
            return Err(format!("{name} is an identifier, which cannot be tested or shown"));
        }
        Ok(column)
    }

    /// A query of those of the patient's rows that meet `terms`.
    fn select(&self, what: &str, terms: &[String]) -> String {
        let (key, table) = (self.key(), quoted(&self.table.name));
        let terms: String = terms.iter().map(|term| format!("\n      AND {term}")).collect();
        format!("SELECT {what} FROM {table} t WHERE t.{key} = c.{key}{terms}")
    }

    /// The column in the earliest of those rows. If several are of that day, the least value counts.
    fn first(&self, column: &Column, date: &Column, terms: &[String]) -> String {
        let (column, date) = (format!("t.{}", quoted(&column.name)), quoted(&date.name));
        format!("({}\n      ORDER BY t.{date}, {column} LIMIT 1)", self.select(&column, terms))
    }

    /// One value for the patient. Hospitals can disagree about a person, and then the least counts.
    fn least(&self, column: &Column, terms: &[String]) -> String {
        let function = if column.ty == Type::Boolean { "BOOL_AND" } else { "MIN" };
        format!("({})", self.select(&format!("{function}(t.{})", quoted(&column.name)), terms))
    }

    /// The years from a column that holds a year to the index date. The least age is that of the latest year.
    fn age(&self, name: &str) -> Result<String> {
        let column = Some(self.column(name)?).filter(|column| holds_years(column));
        let column = column.ok_or_else(|| format!("{name} does not hold years"))?;
        let latest = self.select(&format!("MAX(t.{})", quoted(&column.name)), &[]);
        Ok(format!("EXTRACT(YEAR FROM c.index_date) - ({latest})"))
    }
}

/// Whether the table is kept in the order of the patient.
pub fn is_about_patients(table: &Table) -> bool {
    table.key_column.is_some() && table.key_column == table.patient_column()
}

/// Whether a column's domain is that of a year, such as that of birth.
pub fn holds_years(column: &Column) -> bool {
    column.ty.scale() == Some(0) && matches!(column.domain, Domain::Range { min: 1700.., max: ..=2300 })
}
