//! A study's table, with a row for each patient: the arm, the outcome, the days at risk and the covariates.

use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};
use trefoil_proxy::View;
use trefoil_schema::{Schema, Type};

use super::Study;
use crate::cohort::rule::{Criterion, Window};
use crate::cohort::{Events, Named, Result, Source, quoted};

/// Something that can happen to a patient on a day: the outcome, or what ends the follow-up.
/// One that `is_final`, as death is, also counts before day 0, and then leaves no day at risk.
#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Occurrence {
    /// On the date in this column.
    Events {
        events: Events,
        column: String,
        /// By default, whether the table is not kept by date.
        is_final: Option<bool>,
    },
    /// An entry into a named cohort.
    Cohort {
        name: String,
        #[serde(default)]
        is_final: bool,
    },
}

#[derive(Deserialize)]
pub struct Covariate {
    label: String,
    #[serde(flatten)]
    measure: Measure,
}

#[derive(Deserialize)]
#[serde(tag = "measure", rename_all = "snake_case")]
enum Measure {
    Age {
        table: String,
        column: String,
    },
    /// That of the index date.
    Year,
    /// 1 if the patient meets it, NULL if that is not known, and otherwise 0.
    Flag(Criterion),
    /// It stops at `most`, since a model is withheld if a few extreme values would decide it.
    Count {
        events: Events,
        window: Option<Window>,
        most: Option<NonZeroU16>,
    },
}

/// A covariate as a column of the table.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Variable {
    /// SQL and R's formulas both take it as it is.
    pub name: String,
    label: String,
    meaning: String,
    pub is_flag: bool,
    /// Whether it is a flag that can be NULL.
    #[serde(skip)]
    pub may_be_unknown: bool,
    #[serde(skip)]
    value: String,
}

impl Occurrence {
    fn is_final(&self, schema: &Schema) -> bool {
        match self {
            Occurrence::Events { events, is_final, .. } => is_final.unwrap_or_else(|| {
                Source::of(schema, &events.table).is_ok_and(|it| it.table.order_column.is_none())
            }),
            Occurrence::Cohort { is_final, .. } => *is_final,
        }
    }

    /// The first day of one that is `after` the index date, which is `>` or `>=`.
    fn first(&self, after: &str, key: &str, schema: &Schema, views: &[View]) -> Result<String> {
        let (events, column) = match self {
            Occurrence::Events { events, column, .. } => (events, column),
            Occurrence::Cohort { name, is_final } => {
                let Named { table, patient, entry, .. } = Named::find(views, name)?;
                let since = if *is_final {
                    String::new()
                } else {
                    format!("\n      AND t.{entry} {after} c.index_date")
                };
                return Ok(format!(
                    "(SELECT MIN(t.{entry}) FROM {table} t WHERE t.{patient} = c.{key}{since})"
                ));
            }
        };
        let source = Source::of(schema, &events.table)?;
        let date = Some(source.column(column)?).filter(|it| it.ty == Type::Date);
        let mut terms = events.conditions(&source)?;
        if !self.is_final(schema) {
            terms.push(format!("t.{} {after} c.index_date", quoted(column)));
        }
        Ok(source.least(date.ok_or_else(|| format!("{column} is no date"))?, &terms))
    }

    pub fn label(&self, schema: &Schema) -> String {
        let ever = if self.is_final(schema) { ", also before day 0" } else { "" };
        match self {
            Occurrence::Events { events, column, .. } => format!("{column} in {}{ever}", events.label()),
            Occurrence::Cohort { name, .. } => format!("entry into {name}{ever}"),
        }
    }

    pub fn cohort(&self) -> Option<&String> {
        if let Occurrence::Cohort { name, .. } = self { Some(name) } else { None }
    }
}

impl Covariate {
    pub fn variable(&self, number: usize, schema: &Schema) -> Result<Variable> {
        let (value, meaning) = match &self.measure {
            Measure::Age { table, column } => {
                (Source::of(schema, table)?.age(column)?, "Age at entry".into())
            }
            Measure::Year => ("EXTRACT(YEAR FROM c.index_date)".into(), "Year of entry".into()),
            Measure::Flag(criterion) => (criterion.flag(schema)?, criterion.label(false)),
            Measure::Count { events, window, most } => {
                let source = Source::of(schema, &events.table)?;
                let mut terms = events.conditions(&source)?;
                terms.extend(window.as_ref().map(|window| window.term(&source)).transpose()?);
                let count = format!("({})", source.select("COUNT(*)", &terms));
                let what = format!(
                    "Number in {}{}",
                    events.label(),
                    window.as_ref().map(Window::label).unwrap_or_default()
                );
                match most {
                    Some(most) => (format!("LEAST({count}, {most})"), format!("{what}, capped at {most}")),
                    None => (count, what),
                }
            }
        };
        let label = Some(self.label.trim()).filter(|it| !it.is_empty()).unwrap_or(&meaning).to_owned();
        let words = label.split(|letter: char| !letter.is_ascii_alphanumeric()).filter(|it| !it.is_empty());
        let words = String::from_iter(words.take(3).map(|word| format!("_{:.16}", word.to_lowercase())));
        let is_flag = matches!(self.measure, Measure::Flag(_));
        let may_be_unknown = matches!(&self.measure, Measure::Flag(it) if !it.known_if(schema)?.is_empty());
        Ok(Variable { name: format!("x{number}{words}"), label, meaning, is_flag, may_be_unknown, value })
    }
}

impl Study {
    /// A patient with no day at risk has no row.
    pub(super) fn patients(
        &self,
        key: &str,
        variables: &[Variable],
        schema: &Schema,
        views: &[View],
    ) -> Result<String> {
        let firsts = |list: &[Occurrence], after, what| {
            let dates = list.iter().map(|it| it.first(after, key, schema, views));
            dates.collect::<Result<Vec<_>>>().map_err(|why| format!("{what}: {why}"))
        };
        let arms = [Named::find(views, &self.target)?, Named::find(views, &self.comparator)?];
        let outcome = least(&firsts(&self.outcomes, ">", "outcome")?);
        let mut ends = vec![format!("c.index_date + {}", self.days)];
        if let Some(day) = Some(&self.last_day).filter(|day| !day.is_empty()) {
            ends.push(format!(
                "DATE '{}'",
                Type::Date.parse(day).ok_or_else(|| format!("{day:?} is no date"))?
            ));
        }
        let has_exit = self.has_exit(views);
        ends.extend(has_exit.then(|| "c.exit_date".to_owned()));
        ends.extend(firsts(&self.censors, ">=", "follow-up")?);
        let values =
            String::from_iter(variables.iter().map(|it| format!(",\n    {} AS {}", it.value, it.name)));
        let names = String::from_iter(variables.iter().map(|it| format!(", {}", it.name)));
        Ok(format!(
            "WITH {}, followed AS (
  SELECT {key}, treated, index_date,
    {outcome} AS outcome_date,
    {} AS end_date{values}
  FROM study_arms c
)
SELECT {key}, treated, CASE WHEN outcome_date <= end_date THEN 1 ELSE 0 END AS event,
  LEAST(outcome_date, end_date) - index_date AS days{names}
FROM followed WHERE LEAST(outcome_date, end_date) > index_date",
            arms_view(&arms, key, has_exit),
            least(&ends)
        ))
    }

    /// Whether the follow-up ends when a patient leaves their cohort.
    pub(super) fn has_exit(&self, views: &[View]) -> bool {
        let has_one = |name: &&String| Named::find(views, name).is_ok_and(|it| it.exit.is_some());
        self.ends_at_exit && [&self.target, &self.comparator].iter().any(has_one)
    }
}

/// Each patient is in the cohort that they entered first, and in neither if they entered both on one day.
fn arms_view(arms: &[Named; 2], key: &str, has_exit: bool) -> String {
    let if_exit = |text: String| if has_exit { text } else { String::new() };
    let select = |Named { table, patient, entry, exit, .. }: &Named, treated: u8| {
        // The exit is the earliest of the rows that give day 0. A condition would count as dropping the later entries.
        let exit = exit.as_ref().map_or("CAST(NULL AS DATE)".to_owned(), |exit| {
            format!("FIRST_VALUE({exit}) OVER (PARTITION BY {patient} ORDER BY {entry}, {exit})")
        });
        let exit = if_exit(format!(", {exit} AS exit_date"));
        format!("SELECT {patient} AS {key}, {treated} AS treated, {entry} AS entry_date{exit} FROM {table}")
    };
    let firsts = |what: &str| {
        let first = |(treated, arm)| {
            format!(",\n    MIN({what}_date) FILTER (WHERE treated = {treated}) AS {arm}_{what}")
        };
        [(1, "target"), (0, "comparator")].map(first).concat()
    };
    let is_treated = "comparator_entry IS NULL OR target_entry < comparator_entry";
    format!(
        "study_entries AS (
  SELECT {key}{}{}
  FROM ({}
    UNION ALL {}) entries
  GROUP BY {key}
), study_arms AS (
  SELECT {key}, LEAST(target_entry, comparator_entry) AS index_date,
    CASE WHEN {is_treated} THEN 1 ELSE 0 END AS treated{}
  FROM study_entries WHERE {key} IS NOT NULL AND target_entry IS DISTINCT FROM comparator_entry
)",
        firsts("entry"),
        if_exit(firsts("exit")),
        select(&arms[0], 1),
        select(&arms[1], 0),
        if_exit(format!(
            ",\n    CASE WHEN {is_treated} THEN target_exit ELSE comparator_exit END AS exit_date"
        )),
    )
}

fn least(dates: &[String]) -> String {
    if let [only] = dates { only.clone() } else { format!("LEAST({})", dates.join(",\n      ")) }
}
