//! A comparison of two named cohorts, and the steps that make its report.
//!
//! The first step saves a table with a row for each patient. All others read only that, and so cost by its size.

mod patients;
#[cfg(test)]
mod tests;

use std::num::{NonZeroU16, NonZeroU32};

use serde::{Deserialize, Serialize};
use trefoil_models::{Family, Request};
use trefoil_proxy::View;
use trefoil_schema::Schema;

use super::{MAX_ALTERNATIVES, Named, Result, SUPPRESS, Saving, Source, is_about_patients, quoted};
use patients::{Covariate, Occurrence, Variable};

const MAX_COVARIATES: usize = 30;
const MAX_POINTS: u16 = 60;
const CRUDE: &str = "Surv(days, event) ~ treated";

#[derive(Deserialize)]
pub struct Study {
    /// That of its table.
    name: String,
    target: String,
    comparator: String,
    /// The first of any of them, from day 1 on.
    outcomes: Vec<Occurrence>,
    /// The follow-up ends after so many days, or on the `last_day`, at the cohort's exit or by one of the `censors`.
    days: NonZeroU16,
    /// Empty if there is none.
    last_day: String,
    ends_at_exit: bool,
    censors: Vec<Occurrence>,
    covariates: Vec<Covariate>,
    adjustment: Adjustment,
    /// The curves are asked for at so many days.
    points: u16,
    max_rows: NonZeroU32,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(tag = "by", rename_all = "snake_case")]
enum Adjustment {
    /// The covariates are terms of the model. The other ways make a propensity score of them.
    Terms,
    Fifths,
    Weights,
    Matching {
        caliper: f64,
    },
}

/// What is to be asked, and what a report says of it.
#[derive(Serialize)]
pub struct Protocol {
    /// That of the target cohort.
    snapshot: Option<u64>,
    /// The name of each that is read, and the SQL that would save it again.
    cohorts: Vec<(String, String)>,
    outcome: String,
    /// What ends the follow-up, in words.
    ends: Vec<String>,
    variables: Vec<Variable>,
    steps: Vec<Step>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Step {
    id: &'static str,
    sql: String,
    needs_study: bool,
    /// The table that it saves, and a hash of all that this is made from. One with the same hash need not be made again.
    table: Option<(String, String)>,
}

impl Study {
    /// Unless the researcher `may_fit`, the table is not kept in shares.
    pub fn protocol(&self, schema: &Schema, views: &[View], may_fit: bool) -> Result<Protocol> {
        self.check()?;
        let variable = |(covariate, number): (&Covariate, usize)| {
            covariate.variable(number, schema).map_err(|why| format!("covariate {number}: {why}"))
        };
        let variables = self.covariates.iter().zip(1..).map(variable).collect::<Result<Vec<_>>>()?;
        let read =
            self.cohorts().map(|name| Ok(Named::find(views, name)?.view)).collect::<Result<Vec<_>>>()?;
        let table =
            schema.tables.iter().find(|it| is_about_patients(it)).ok_or("no table is about patients")?;
        let key = Source { schema, table }.key();
        let mut steps = Steps { list: Vec::new(), key, sources: blake3::Hasher::new(), needs_study: false };
        for view in &read {
            steps.sources.update(format!("{:?}", (&view.definition, view.snapshot())).as_bytes());
        }
        let (query, max_rows) =
            (self.patients(&steps.key, &variables, schema, views)?, may_fit.then_some(self.max_rows));
        steps.save("patients", Saving { name: self.name.clone(), query: Some(query), max_rows })?;
        self.describe(&variables, &mut steps);
        steps.needs_study = true;
        self.compare(&mut steps);
        if !variables.is_empty() {
            self.adjust(&variables, &mut steps)?;
        }

        let mut ends = vec![format!("day {}", self.days)];
        ends.extend(Some(self.last_day.clone()).filter(|day| !day.is_empty()));
        ends.extend(self.has_exit(views).then(|| "exit from the cohort".to_owned()));
        ends.extend(self.censors.iter().map(|it| it.label(schema)));
        Ok(Protocol {
            snapshot: read[0].snapshot(),
            cohorts: read
                .iter()
                .map(|view| Ok((view.name.clone(), Saving::again(view).script()?)))
                .collect::<Result<_>>()?,
            outcome: Vec::from_iter(self.outcomes.iter().map(|it| it.label(schema))).join("; or "),
            ends,
            variables,
            steps: steps.list,
        })
    }

    fn cohorts(&self) -> impl Iterator<Item = &String> {
        let others = self.outcomes.iter().chain(&self.censors).filter_map(Occurrence::cohort);
        [&self.target, &self.comparator].into_iter().chain(others)
    }

    fn scored_name(&self) -> String {
        format!("{}_scored", self.name)
    }

    fn check(&self) -> Result<()> {
        let is_bad_caliper =
            matches!(self.adjustment, Adjustment::Matching { caliper } if caliper <= 0.0 || caliper > 1.0);
        let faults = [
            (self.target == self.comparator, "choose two different cohorts".to_owned()),
            (
                self.cohorts().any(|it| *it == self.name || *it == self.scored_name()),
                "the study's table needs another name than its cohorts have".to_owned(),
            ),
            (self.outcomes.is_empty(), "choose an outcome".to_owned()),
            (
                self.outcomes.len().max(self.censors.len()) > MAX_ALTERNATIVES,
                format!(
                    "the outcome and the end of follow-up can have {MAX_ALTERNATIVES} alternatives at most"
                ),
            ),
            (
                self.covariates.len() > MAX_COVARIATES,
                format!("a study has at most {MAX_COVARIATES} covariates"),
            ),
            (!(1..=MAX_POINTS).contains(&self.points), format!("a curve has 1 to {MAX_POINTS} points")),
            (is_bad_caliper, "the caliper is a difference of scores: above 0, and at most 1".to_owned()),
        ];
        faults.into_iter().find(|fault| fault.0).map_or(Ok(()), |fault| Err(fault.1))
    }

    /// There is no total of both arms, since that less one arm would be the other's masked cell.
    fn describe(&self, variables: &[Variable], steps: &mut Steps) {
        let cells = variables.iter().map(|Variable { name, is_flag, may_be_unknown, .. }| match is_flag {
            true if *may_be_unknown => format!("COUNT(*) FILTER (WHERE {name} = 1) AS {name}, COUNT(*) FILTER (WHERE {name} = 0) AS not_{name}"),
            true => format!("COUNT(*) FILTER (WHERE {name} = 1) AS {name}"),
            false => format!("ROUND(AVG({name}), 4) AS {name}, ROUND(STDDEV({name}), 4) AS sd_{name}"),
        });
        let table = quoted(&self.name);
        steps.by_arm("baseline", cells, &table);
        let cells = ["COUNT(*) FILTER (WHERE event = 1) AS events", "SUM(days) AS days"];
        steps.by_arm("incidence", cells.map(String::from), &table);
    }

    fn compare(&self, steps: &mut Steps) {
        let (table, days) = (quoted(&self.name), i64::from(self.days.get()));
        let points = days.min(self.points.into());
        let times = (1..=points).map(|point| point * days / points).collect();
        steps.fit("curves", &Request { times, ..Request::new(Family::KaplanMeier, CRUDE) }, &table);
        steps.fit("logRank", &Request::new(Family::LogRank, CRUDE), &table);
        steps.fit("crude", &Request::new(Family::Cox, CRUDE), &table);
    }

    fn adjust(&self, variables: &[Variable], steps: &mut Steps) -> Result<()> {
        let cox = |terms: &str| Request::new(Family::Cox, &format!("{CRUDE}{terms}"));
        let names =
            |before: &str| String::from_iter(variables.iter().map(|it| format!("{before}{}", it.name)));
        let (table, scored) = (quoted(&self.name), quoted(&self.scored_name()));
        // Without the patient in these orders, the outcome would break their ties.
        let key = &steps.key;
        let (column, model, rows) = match self.adjustment {
            Adjustment::Terms => {
                steps.fit("adjusted", &cox(&names(" + ")), &table);
                return Ok(());
            }
            Adjustment::Fifths => {
                (format!("NTILE(5) OVER (ORDER BY score, {key}) AS fifth"), cox(" + strata(fifth)"), scored)
            }
            Adjustment::Weights => (
                "1 / CASE treated WHEN 1 THEN score ELSE 1 - score END AS weight".to_owned(),
                Request { weights: Some("weight".to_owned()), is_robust: true, ..cox("") },
                scored,
            ),
            Adjustment::Matching { caliper } => (
                format!("MATCHED_PAIR(treated, score, {caliper}) OVER (ORDER BY {key}) AS pair"),
                cox(" + strata(pair)"),
                format!("{scored} WHERE pair IS NOT NULL"),
            ),
        };
        let score = format!("PROPENSITY(treated{}) OVER () AS score", names(", "));
        let query = format!(
            "SELECT *, {column}\nFROM (SELECT *, {score} FROM {table}) scored\nWHERE score IS NOT NULL"
        );
        steps.save(
            "scores",
            Saving { name: self.scored_name(), query: Some(query), max_rows: Some(self.max_rows) },
        )?;
        let mean = |Variable { name, .. }: &Variable| match self.adjustment {
            Adjustment::Weights => format!("ROUND(SUM(weight * {name}) / SUM(weight), 4) AS {name}"),
            _ => format!("ROUND(AVG({name}), 4) AS {name}"),
        };
        if !matches!(self.adjustment, Adjustment::Fifths) {
            steps.by_arm("balance", variables.iter().map(mean), &rows);
        }
        steps.fit("adjusted", &model, &rows);
        Ok(())
    }
}

struct Steps {
    list: Vec<Step>,
    /// The patient's column.
    key: String,
    /// All that the tables so far are made from.
    sources: blake3::Hasher,
    /// It holds for those that are added now.
    needs_study: bool,
}

impl Steps {
    fn add(&mut self, id: &'static str, sql: String, table: Option<(String, String)>) {
        self.list.push(Step { id, sql, needs_study: self.needs_study, table });
    }

    fn save(&mut self, id: &'static str, table: Saving) -> Result<()> {
        let sql = table.script()?;
        let digest = self.sources.update(sql.as_bytes()).finalize().to_string();
        self.add(id, sql, Some((table.name, digest)));
        Ok(())
    }

    fn by_arm(&mut self, id: &'static str, cells: impl IntoIterator<Item = String>, rows: &str) {
        let cells = String::from_iter(cells.into_iter().map(|cell| format!(",\n  {cell}")));
        self.add(
            id,
            format!("{SUPPRESS}SELECT treated, COUNT(*) AS patients{cells}\nFROM {rows}\nGROUP BY treated"),
            None,
        );
    }

    fn fit(&mut self, id: &'static str, model: &Request, rows: &str) {
        self.add(id, format!("{model}\nSELECT * FROM {rows}"), None);
    }
}
