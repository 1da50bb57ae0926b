//! Random cohort definitions, judged by Circe's own script on PostgreSQL. It needs `ohdsi-circepy` from PyPI.

mod generate;
mod scripts;

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use trefoil_atlas::{Definition, OVERLAPPING_PERIODS, Periods};
use trefoil_schema::{Datum, Schema};

use crate::Choices;
use crate::omop::{Omop, Outcome};

/// So many definitions share one set of records.
const DEFINITIONS_EACH: u64 = 20;
const CIRCES_COHORT: &str = "SELECT subject_id, cohort_start_date, cohort_end_date FROM cohort";

/// A run of random definitions.
#[derive(Clone, Debug, clap::Args)]
pub struct Cohorts {
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    #[arg(long, default_value_t = 100)]
    pub count: u64,
    /// A Python that can import `circe`.
    #[arg(long, default_value = "python3")]
    pub python: PathBuf,
    /// Runs Circe's script itself, and not our translation of the definition.
    #[arg(long)]
    pub scripts: bool,
    /// Takes the definitions from these files in turn, and draws only the records.
    pub files: Vec<PathBuf>,
}

/// What came of one definition.
pub struct Trial {
    pub seed: u64,
    pub definition: String,
    pub outcome: Outcome,
    /// Why the disclosure policy would refuse its attrition, or a count of its cohort, in self-service.
    pub refusal: Option<String>,
    /// What its script costs, if that was run.
    pub cost: Option<scripts::StoringCost>,
}

impl Cohorts {
    /// Shows `report` each trial as it ends.
    pub fn run(&self, mut report: impl FnMut(Trial)) -> Result<()> {
        let mut circe = Circe::start(&self.python)?;
        let seeds: Vec<u64> = (self.seed..self.seed + self.count).collect();
        for seeds in seeds.chunk_by(|a, b| a / DEFINITIONS_EACH == b / DEFINITIONS_EACH) {
            let records = seeds[0] / DEFINITIONS_EACH;
            let mut omop =
                Omop::with_changes(12, 200, records, |schema, tables| roughen(schema, tables, records))?;
            let overlapping = omop.plain.run(OVERLAPPING_PERIODS)?.rows;
            let periods =
                if overlapping[0][0].as_deref() == Some("0") { Periods::Disjoint } else { Periods::Any };
            for &seed in seeds {
                let definition = match self.files.get((seed - self.seed) as usize % self.files.len().max(1)) {
                    Some(file) => std::fs::read_to_string(file)?.replace('\n', " "),
                    None => generate::definition(seed, omop.concepts, periods).to_string(),
                };
                // What allows for overlaps must also be right where there are none.
                let periods = if seed % 3 == 0 { Periods::Any } else { periods };
                let script = circe.script(&definition)?;
                let ((outcome, cost), refusal) = match self.scripts {
                    true => (scripts::judge(&mut omop, &script)?, None),
                    false => (
                        (judge(&mut omop, &script, &definition, periods)?, None),
                        refusal(&omop, &definition),
                    ),
                };
                report(Trial { seed, definition, outcome, refusal, cost });
            }
        }
        Ok(())
    }
}

/// The attrition is judged by what PostgreSQL makes of our own query, whose conditions are those of the cohort.
fn judge(omop: &mut Omop, script: &str, definition: &str, periods: Periods) -> Result<Outcome> {
    omop.postgres.execute("DISCARD TEMP")?;
    if let Err(error) = omop.postgres.execute(script) {
        return Ok(Outcome::Unjudged(format!("{error:#}")));
    }
    let queries = match Definition::parse(definition).and_then(|definition| definition.queries(periods)) {
        Ok(queries) => queries,
        Err(error) => return Ok(Outcome::Refused(error.to_string())),
    };
    let saved = scripts::saved(omop, &queries.cohort)?;
    Ok(match (omop.compare(&saved, CIRCES_COHORT)?, omop.judge(&queries.attrition)?) {
        (cohort @ Outcome::Right { .. }, Outcome::Right { .. }) => cohort,
        (Outcome::Wrong(difference), _) => {
            let of_our_sql = omop.judge(&queries.cohort)?;
            Outcome::Wrong(format!("{difference}. As an answer to our own SQL, it is {of_our_sql}"))
        }
        (Outcome::Right { .. }, other) | (other, _) => other,
    })
}

fn refusal(omop: &Omop, definition: &str) -> Option<String> {
    let queries = Definition::parse(definition).ok()?.queries(Periods::Disjoint).ok()?;
    let count = format!("SELECT COUNT(DISTINCT subject_id) FROM ({}) c", queries.cohort);
    [OVERLAPPING_PERIODS, &queries.attrition, &count]
        .into_iter()
        .find_map(|sql| omop.refusal_in_self_service(sql))
}

/// Puts most dates on a coarse grid, so that records share days and meet the edges of windows, and makes some records
/// end before they start. In one set of four, some people get a second observation period across their first.
fn roughen(schema: &Schema, tables: &mut [Vec<Vec<Datum>>], seed: u64) {
    let mut choices = Choices::random(seed);
    for (table, rows) in schema.tables.iter().zip(tables) {
        let is_period = table.name == "observation_period";
        for row in rows.iter_mut() {
            for (value, column) in row.iter_mut().zip(&table.columns) {
                let Datum::Date(day) = value else { continue };
                *day -= *day % 30;
                if !is_period {
                    *day += choices.pick(&[0, 0, 0, 0, 1, -1, 7]);
                    *day -= if column.name.ends_with("end_date") && choices.chance(3) { 45 } else { 0 };
                }
            }
        }
        if is_period && seed % 4 == 3 {
            let shifted = |row: &Vec<Datum>| {
                let moved = |value: &Datum| {
                    if let Datum::Date(day) = value { Datum::Date(day + 90) } else { value.clone() }
                };
                row.iter().map(moved).collect::<Vec<_>>()
            };
            rows.extend(rows.iter().step_by(2).map(shifted).collect::<Vec<_>>());
        }
    }
}

/// A Python process that writes Circe's scripts. It ends when its input does.
struct Circe(Child);

impl Circe {
    fn start(python: &PathBuf) -> Result<Circe> {
        let mut command = Command::new(python);
        command.args(["-c", include_str!("circe.py")]).stdin(Stdio::piped()).stdout(Stdio::piped());
        Ok(Circe(command.spawn().with_context(|| format!("cannot run {}", python.display()))?))
    }

    fn script(&mut self, definition: &str) -> Result<String> {
        writeln!(self.0.stdin.as_mut().expect("it is piped"), "{definition}")?;
        let mut line = String::new();
        BufReader::new(self.0.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
        serde_json::from_str(&line)
            .with_context(|| format!("Circe gave no script; scripts/test installs it\n{definition}"))
    }
}
