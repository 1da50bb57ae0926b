//! What queries and cohort definitions cost on a network of synthetic OMOP hospitals. They are planned, and not run.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use trefoil_atlas::Definition;
use trefoil_client::explain::Explanation;
use trefoil_ingest::{Source, merge_graph};
use trefoil_plan::{Disclosure, Options, compile};
use trefoil_schema::{Schema, Sizes};

use super::cohorts::definition;
use super::{Preset, queries_in};

/// A night brings one row in so many, from so many hospitals.
const NIGHTS: usize = 1750;
const HOSPITALS: usize = 18;

/// The size of the network, and what to count on it.
#[derive(Clone, Debug, clap::Args)]
pub struct Costs {
    /// Of all tables together.
    #[arg(long, default_value_t = 75_000_000)]
    rows: usize,
    /// Of a patient.
    #[arg(long, default_value_t = 150)]
    rows_each: u32,
    #[arg(long, default_value_t = 200_000)]
    concepts: u64,
    /// More DDL, which follows the preset's, such as presets/omop/lean.sql.
    #[arg(long)]
    schema: Option<PathBuf>,
    /// Counts under a study, and not in self-service.
    #[arg(long)]
    study: bool,
    /// Also counts the merge of a night's batches.
    #[arg(long)]
    night: bool,
    /// Also counts so many of the definitions that `judge cohorts` draws.
    #[arg(long, default_value_t = 0)]
    random: u64,
    /// Prints each plan.
    #[arg(long)]
    plans: bool,
    /// Definitions, whose attrition is counted, or files of queries.
    files: Vec<PathBuf>,
}

impl Costs {
    /// Prints a line for each query, and then their median and 95th percentile.
    pub fn run(&self) -> Result<()> {
        let more = self.schema.as_ref().map_or(Ok(String::new()), std::fs::read_to_string)?;
        let preset = Preset::new(self.concepts, &more)?;
        let sample: Vec<usize> = preset.records(500, self.rows_each, 1).iter().map(Vec::len).collect();
        let total: usize = sample.iter().sum();
        let table_rows = Vec::from_iter(sample.iter().map(|rows| rows * self.rows / total));
        let keys = trefoil_ingest::claimed_keys(&preset.schema, &table_rows);
        let sizes =
            Sizes { keys, ..Sizes::new(&preset.schema, table_rows) }.with_counts(&preset.schema, Vec::new());
        if self.night {
            self.count_night(&preset.schema, &sizes);
        }
        println!("{:<32} {:>9} {:>6} {:>5} {:>8}", "query", "bytes/row", "rounds", "sorts", "plan ms");
        let mut costs = Vec::new();
        for (name, sql) in self.queries(&preset)? {
            print!("{name:<32}");
            costs.push(self.count(&preset.schema, &sizes, &sql));
        }
        costs.sort_by(f64::total_cmp);
        let percentile =
            |share: usize| costs.get((costs.len() * share).div_ceil(100).saturating_sub(1)).unwrap_or(&0.0);
        println!("median {:.1}, p95 {:.1}", percentile(50), percentile(95));
        Ok(())
    }

    fn queries(&self, preset: &Preset) -> Result<Vec<(String, String)>> {
        let attrition = |json: &str| Definition::parse(json)?.attrition();
        let mut queries = Vec::new();
        for seed in 0..self.random {
            queries
                .push((format!("seed {seed}"), attrition(&definition(seed, preset.concepts).to_string())?));
        }
        for file in &self.files {
            let name = file.file_stem().unwrap_or_default().display();
            if file.extension().is_some_and(|extension| extension == "json") {
                queries.push((name.to_string(), attrition(&std::fs::read_to_string(file)?)?));
            } else {
                queries.extend(
                    queries_in(file)?
                        .into_iter()
                        .zip(1..)
                        .map(|(sql, number)| (format!("{name}:{number}"), sql)),
                );
            }
        }
        Ok(queries)
    }

    /// Its bytes a row, which are infinite if it is refused.
    fn count(&self, schema: &Schema, sizes: &Sizes, sql: &str) -> f64 {
        let disclosure = if self.study { Disclosure::approved(11) } else { Disclosure::self_service(11) };
        let disclosure = Some(Disclosure { suppresses: true, ..disclosure });
        let options = Options { disclosure, prints_plans: self.plans, ..Options::default() };
        let (started, per_row) = (Instant::now(), |count: u64| count as f64 / self.rows as f64);
        let query = match compile(schema, sizes, sql, &options) {
            Ok(query) => query,
            Err(error) => {
                println!(" refused: {error}");
                return f64::INFINITY;
            }
        };
        let (time_ms, physical_plans) = (started.elapsed().as_millis(), query.physical_plans.concat());
        let Explanation { operators, bytes_sent, rounds, .. } = Explanation::of(query, sizes);
        let sorts: Vec<_> =
            operators.iter().filter_map(|it| it.sort.as_ref()).filter(|sort| sort.is_large).collect();
        let bytes = per_row(bytes_sent);
        println!(" {bytes:>9.1} {rounds:>6} {:>5} {time_ms:>8}", sorts.len());
        if self.plans {
            for operator in &operators {
                println!(
                    "{:>12.1} {}{:.150}",
                    per_row(operator.gates),
                    "  ".repeat(operator.depth),
                    operator.description
                );
            }
            physical_plans.lines().for_each(|line| println!("{line:.180}"));
            sorts.iter().for_each(|sort| println!("It sorts, because {}.", sort.cause));
        }
        bytes
    }

    fn count_night(&self, schema: &Schema, sizes: &Sizes) {
        let batch = Sizes::new(
            schema,
            sizes.table_rows.iter().map(|rows| rows.div_ceil(NIGHTS * HOSPITALS)).collect(),
        );
        let batch = batch.without_derived_structures();
        let batches: Vec<Source> = (0..HOSPITALS).map(|_| Source { schema, sizes: &batch }).collect();
        println!("The tables have {:?} rows.", sizes.table_rows);
        for (stored, rows) in sizes.sets_of(0) {
            let (set, planes) = (rows.set.describe(schema), stored.planes.len());
            println!("A set of {set} has {} rows of {planes} planes.", rows.extent.rows);
        }
        let projections = sizes.structures.iter().filter_map(|it| it.projected_table()).count();
        println!("There are {} stored orders and {projections} projections.", sizes.orders_of(0).count());
        let graphs = merge_graph(schema, Source { schema, sizes }, &batches).into_graphs(schema);
        let gates: u64 = graphs.iter().map(|graph| graph.cost().gates).sum();
        let (planes, gigabytes) = (schema.table_groups[0].layout.planes, gates / 8_000_000_000);
        println!(
            "A row has {planes} planes. A night takes {} gates a row, and sends {gigabytes} GB.",
            gates / self.rows as u64
        );
    }
}
