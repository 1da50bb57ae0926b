//! Cohort definitions, judged by Circe's own script on PostgreSQL. It needs `ohdsi-circepy` from PyPI.

mod generate;
mod records;

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
pub(super) use generate::definition;
use trefoil_atlas::Definition;

use super::{Omop, Outcome, Preset};

/// So many definitions share one set of records.
const DEFINITIONS_EACH: u64 = 20;
const CIRCES_COHORT: &str = "SELECT subject_id, cohort_start_date, cohort_end_date FROM cohort";
const COHORT_TABLE: &str = "CREATE TABLE cohort (
    cohort_definition_id int, subject_id bigint, cohort_start_date date, cohort_end_date date); SET jit = off";

/// A run of random definitions. In one set of records in five no periods overlap.
#[derive(Clone, Debug, clap::Args)]
pub struct Cohorts {
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    #[arg(long, default_value_t = 100)]
    pub count: u64,
    /// A Python that can import `circe`.
    #[arg(long, default_value = ".venv/bin/python3")]
    pub python: PathBuf,
    /// Runs our queries on PostgreSQL too. That judges only the translation, and is quick.
    #[arg(long)]
    pub in_postgresql: bool,
    /// Takes the definitions from these files in turn, and draws only the records.
    pub files: Vec<PathBuf>,
}

/// What came of one definition.
pub struct Trial {
    pub seed: u64,
    pub definition: String,
    /// Of its cohort, unless that is right and its attrition is not.
    pub outcome: Outcome,
}

impl Cohorts {
    /// Shows `report` each trial as it ends.
    pub fn run(&self, mut report: impl FnMut(Trial)) -> Result<()> {
        let mut circe = Circe::start(&self.python)?;
        let seeds: Vec<u64> = (self.seed..self.seed + self.count).collect();
        for seeds in seeds.chunk_by(|a, b| a / DEFINITIONS_EACH == b / DEFINITIONS_EACH) {
            let (number, preset) = (seeds[0] / DEFINITIONS_EACH, Preset::new(200, "")?);
            let records = records::rough(&preset, number % 5 != 4, number);
            let mut omop = Omop::new(preset, records)?;
            omop.postgres.execute(COHORT_TABLE)?;
            for &seed in seeds {
                let definition = match self.files.get((seed - self.seed) as usize % self.files.len().max(1)) {
                    Some(file) => std::fs::read_to_string(file)?.replace('\n', " "),
                    None => definition(seed, omop.preset.concepts).to_string(),
                };
                let outcome = self.judge(&mut omop, &circe.script(&definition)?, &definition)?;
                report(Trial { seed, definition, outcome });
            }
        }
        Ok(())
    }

    fn judge(&self, omop: &mut Omop, script: &str, definition: &str) -> Result<Outcome> {
        omop.postgres.execute("DISCARD TEMP")?;
        if let Err(error) = omop.postgres.execute(script) {
            return Ok(Outcome::Unjudged(format!("{error:#}")));
        }
        let queries = |it: Definition| Ok((it.cohort()?, it.attrition()?, it.steps().len()));
        let (cohort, attrition, steps) = match Definition::parse(definition).and_then(queries) {
            Ok(queries) => queries,
            Err(error) => return Ok(Outcome::Refused(error.to_string())),
        };
        let mut compare = |ours: &str, theirs: &str| match self.in_postgresql {
            true => omop.compare_in_postgresql(ours, theirs),
            false => omop.compare(ours, theirs),
        };
        Ok(match (compare(&cohort, CIRCES_COHORT)?, compare(&attrition, &circes_attrition(steps))?) {
            (wrong @ Outcome::Wrong(_), _) => wrong,
            (_, Outcome::Wrong(how)) => Outcome::Wrong(format!("{how}, in its attrition")),
            (_, Outcome::Refused(why)) => Outcome::Refused(format!("its attrition: {why}")),
            (outcome, Outcome::Right { .. }) | (_, outcome) => outcome,
        })
    }
}

/// From the tables that Circe's script has left.
fn circes_attrition(steps: usize) -> String {
    let people = |step: usize| {
        let own = "i.person_id = q.person_id AND i.event_id = q.event_id";
        let passed =
            format!("(SELECT COUNT(*) FROM inclusion_events i WHERE {own} AND inclusion_rule_id < {step})");
        format!("(SELECT COUNT(DISTINCT person_id) FROM qualified_events q WHERE {passed} = {step})")
    };
    format!("SELECT {}", (0..steps).map(people).collect::<Vec<_>>().join(", "))
}

/// A Python process that writes Circe's scripts. It ends when its input does.
struct Circe(Child);

impl Circe {
    fn start(python: &Path) -> Result<Circe> {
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
