//! Circe's own scripts, run unedited on both sides.

use anyhow::{Context, Result};
use trefoil_plan::{Options, compile_table};
use trefoil_schema::Sizes;

use super::CIRCES_COHORT;
use crate::omop::{Omop, Outcome};
use crate::script::steps;

const TABLE: &str = "CREATE TABLE cohort (
    cohort_definition_id int, subject_id bigint, cohort_start_date date, cohort_end_date date)";
/// Thousands of rows, in a network of half a million people.
const FULL_SIZE: [(&str, usize); 12] = [
    ("person", 500),
    ("observation_period", 500),
    ("death", 50),
    ("visit_occurrence", 12_000),
    ("condition_occurrence", 12_000),
    ("drug_exposure", 12_000),
    ("measurement", 22_000),
    ("procedure_occurrence", 6_000),
    ("observation", 6_000),
    ("device_exposure", 1_000),
    ("condition_era", 1_500),
    ("drug_era", 1_500),
];

/// The AND gates for each stored row that it takes to store a cohort at full size, or why it cannot be stored.
pub type StoringCost = Result<u64, String>;

/// Compares the cohort that `script` makes, which is stored if it can be.
pub fn judge(omop: &mut Omop, script: &str) -> Result<(Outcome, Option<StoringCost>)> {
    omop.postgres.execute("DISCARD TEMP")?;
    if let Err(error) = omop.postgres.execute(script) {
        return Ok((Outcome::Unjudged(format!("{error:#}")), None));
    }
    let script = format!("{TABLE}; {script}; {CIRCES_COHORT}");
    let mut steps = match steps(&script, &mut Default::default(), &omop.schema) {
        Ok(steps) => steps,
        Err(error) => return Ok((Outcome::Refused(error.to_string()), None)),
    };
    let (sql, fingerprint) =
        steps.iter().find_map(|step| step.new_parts.first()).context("it inserts a cohort")?;
    let cost = cost_at_full_size(omop, sql, *fingerprint);
    omop.plain.options.stored_tables.clear();
    _ = omop.plain.store(sql, *fingerprint);
    let query = steps.pop().and_then(|step| step.query).context("the last statement is a query")?;
    Ok((omop.compare(&query, CIRCES_COHORT)?, Some(cost)))
}

/// Saves `cohort` as a table, which is stored if it can be, and returns the query that reads it.
pub fn saved(omop: &mut Omop, cohort: &str) -> Result<String> {
    let script = format!("CREATE TABLE cohort AS {cohort}; {CIRCES_COHORT}");
    let mut steps = steps(&script, &mut Default::default(), &omop.schema)?;
    let (sql, fingerprint) = &steps[0].new_parts[0];
    omop.plain.options.stored_tables.clear();
    _ = omop.plain.store(sql, *fingerprint);
    steps.pop().and_then(|step| step.query).context("the last statement is a query")
}

fn cost_at_full_size(omop: &Omop, sql: &str, fingerprint: [u8; 32]) -> StoringCost {
    let rows_of = |name: &str| FULL_SIZE.iter().find(|(table, _)| *table == name).map_or(0, |it| 1000 * it.1);
    let rows: Vec<usize> = omop.schema.tables.iter().map(|table| rows_of(&table.name)).collect();
    let (all_rows, sizes) = (rows.iter().sum::<usize>() as u64, Sizes::new(&omop.schema, rows));
    let plan = compile_table(&omop.schema, &sizes, sql, fingerprint, &Options::default());
    plan.map(|plan| plan.graph.cost().gates / all_rows).map_err(|error| error.message)
}
