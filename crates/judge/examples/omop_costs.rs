//! Counts what queries and cohort definitions cost on 75 million rows of synthetic OMOP hospitals, without running them.
//!
//!     cargo run --release -p trefoil-judge --example omop_costs -- [--plans] [--guarded] [--vocabulary FILE] FILES
//!
//! A definition is a `.json` file. It is counted three times: saving its cohort, its attrition, and a count of the
//! saved cohort by age and sex.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use trefoil_atlas::{Definition, Periods};
use trefoil_client::synth::omop::{Concepts, Population, SCHEMA};
use trefoil_ingest::{Source, merge_graph};
use trefoil_judge::omop::{queries_in, with_built_vocabulary, with_vocabulary};
use trefoil_judge::script::steps;
use trefoil_plan::{Disclosure, Options, StoredTable, TablePlan, compile, compile_table};
use trefoil_schema::{Schema, Sizes};

const BY_AGE_AND_SEX: &str =
    "SELECT gender_concept_id, (EXTRACT(YEAR FROM cohort_start_date)::int - year_of_birth) / 10, COUNT(*)
    FROM cohort JOIN (SELECT person_id, MIN(gender_concept_id) AS gender_concept_id, MIN(year_of_birth) AS year_of_birth
        FROM person GROUP BY 1) p ON person_id = subject_id GROUP BY 1, 2";

#[derive(Parser)]
struct Arguments {
    /// A built vocabulary, in place of a synthetic one.
    #[arg(long)]
    vocabulary: Option<PathBuf>,
    /// The size of the synthetic one.
    #[arg(long, default_value_t = 5000)]
    concepts: u64,
    /// Counts for an approved researcher who asks for suppression.
    #[arg(long)]
    guarded: bool,
    /// More DDL, which follows the preset's, such as presets/omop/lean.sql.
    #[arg(long)]
    schema: Option<PathBuf>,
    /// Allows for observation periods that overlap.
    #[arg(long)]
    overlapping: bool,
    /// Of all tables together.
    #[arg(long, default_value_t = 75_000_000)]
    rows: usize,
    /// Counts in blocks of so many rows.
    #[arg(long, default_value_t = 1)]
    block: usize,
    /// Also counts the merge of a night's batches.
    #[arg(long)]
    night: bool,
    /// Prints each plan.
    #[arg(long)]
    plans: bool,
    files: Vec<PathBuf>,
}

fn main() -> Result<()> {
    let (arguments, folder) = (Arguments::parse(), tempfile::tempdir()?);
    let concepts = Concepts::new(arguments.concepts);
    let ddl =
        SCHEMA.to_owned() + &arguments.schema.as_ref().map_or(Ok(String::new()), std::fs::read_to_string)?;
    let schema = if let Some(file) = &arguments.vocabulary {
        with_built_vocabulary(&ddl, file)?
    } else {
        concepts.write(folder.path())?;
        with_vocabulary(&ddl, folder.path())?
    };
    let mut sizes = sizes_of(&schema, concepts, arguments.rows);
    if arguments.block > 1 {
        let rows = sizes.table_groups[0].rows + sizes.table_rows[0] * arguments.block / 2;
        sizes.set_blocks(&schema, 0, arguments.block, rows);
    }
    if arguments.night {
        count_night(&schema, &sizes);
    }
    let disclosure = arguments.guarded.then_some(Disclosure { suppresses: true, ..Disclosure::approved(11) });
    let periods = if arguments.overlapping { Periods::Any } else { Periods::Disjoint };
    let options = Options { disclosure, ..Options::default() };
    println!("{:<40} {:>9} {:>6} {:>5} {:>8}", "query", "ANDs/row", "rounds", "sorts", "plan ms");
    for file in &arguments.files {
        let name = file.file_stem().unwrap_or_default().display();
        let counter = Counter { schema: &schema, sizes: &sizes, prints_plans: arguments.plans };
        if file.extension().is_some_and(|extension| extension == "json") {
            let queries = Definition::parse(&std::fs::read_to_string(file)?)?.queries(periods)?;
            counter.count(&format!("{name}:attrition"), &queries.attrition, &options);
            counter.save(&name.to_string(), &queries.cohort, &options)?;
            continue;
        }
        for (sql, number) in queries_in(file)?.iter().zip(1..) {
            counter.count(&format!("{name}:{number}"), sql, &options);
        }
    }
    Ok(())
}

/// The tables in the proportions of a small population.
fn sizes_of(schema: &Schema, concepts: Concepts, all_rows: usize) -> Sizes {
    let population = Population { patients: 500, concepts, hospitals: 1, nights: 0, seed: 1 };
    let mut rows = vec![0; schema.tables.len()];
    population.records(schema, 1).for_each(|record| rows[record.table] += 1);
    let total: usize = rows.iter().sum();
    Sizes::new(schema, rows.iter().map(|count| count * all_rows / total).collect())
}

fn rows_of(sizes: &Sizes) -> usize {
    sizes.table_rows.iter().sum()
}

fn count_night(schema: &Schema, sizes: &Sizes) {
    let batch = Sizes::new(schema, sizes.table_rows.iter().map(|rows| rows.div_ceil(1750 * 18)).collect());
    let batch = batch.without_derived_structures();
    let batches: Vec<Source> = (0..18).map(|_| Source { schema, sizes: &batch }).collect();
    let cost = merge_graph(schema, Source { schema, sizes }, &batches).graph.cost();
    let (planes, gigabytes) = (schema.table_groups[0].layout.planes, cost.gates / 8_000_000_000);
    println!(
        "A row has {planes} planes. A night takes {} gates a row, and sends {gigabytes} GB.",
        cost.gates / rows_of(sizes) as u64
    );
}

struct Counter<'a> {
    schema: &'a Schema,
    sizes: &'a Sizes,
    prints_plans: bool,
}

impl Counter<'_> {
    /// Counts storing a cohort, and reading it.
    fn save(&self, name: &str, cohort: &str, options: &Options) -> Result<()> {
        let script = format!("CREATE TABLE cohort AS {cohort}; {BY_AGE_AND_SEX}");
        let (steps, started) = (steps(&script, &mut Default::default(), self.schema)?, Instant::now());
        let ((sql, fingerprint), mut options) = (steps[0].new_parts[0].clone(), options.clone());
        let label = format!("{name}:save");
        match compile_table(self.schema, self.sizes, &sql, fingerprint, &options) {
            Ok(TablePlan { graph, layout }) => {
                let (cost, time_ms) = (graph.cost(), started.elapsed().as_millis());
                println!(
                    "{label:<40} {:>9.1} {:>6} {:>5} {time_ms:>8}",
                    cost.gates as f64 / rows_of(self.sizes) as f64,
                    cost.rounds,
                    ""
                );
                let first_dataset = self.schema.table_groups.len();
                options.stored_tables.push(StoredTable { fingerprint, layout, first_dataset });
            }
            Err(error) => println!("{label:<40} failed: {error}"),
        }
        self.count(
            &format!("{name}:by_age_and_sex"),
            steps[1].query.as_ref().expect("it is a query"),
            &options,
        );
        if self.prints_plans {
            let count = format!("SELECT COUNT(*), MAX(cohort_end_date) FROM ({cohort}) c");
            self.count(&format!("{name}:unsaved"), &count, &options);
        }
        Ok(())
    }

    fn count(&self, name: &str, sql: &str, options: &Options) {
        let (started, per_row) = (Instant::now(), |gates: u64| gates as f64 / rows_of(self.sizes) as f64);
        let query = match compile(self.schema, self.sizes, sql, options) {
            Ok(query) => query,
            Err(error) => return println!("{name:<40} failed: {error}"),
        };
        let (cost, time_ms) = (query.graph.cost(), started.elapsed().as_millis());
        let sorts: Vec<_> = query.sorts().filter(|sort| sort.is_large).collect();
        println!(
            "{name:<40} {:>9.1} {:>6} {:>5} {time_ms:>8}",
            per_row(cost.gates),
            cost.rounds,
            sorts.len()
        );
        if self.prints_plans {
            for operator in &query.operators {
                println!(
                    "{:>50.1} {}{:.150}",
                    per_row(operator.gates),
                    "  ".repeat(operator.depth),
                    operator.description
                );
            }
            sorts.iter().for_each(|sort| println!("sorts, because {}", sort.cause));
        }
    }
}
