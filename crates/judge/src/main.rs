//! The `judge` command.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use trefoil_judge::*;
use trefoil_schema::Schema;

/// Judges Trefoil's answers by PostgreSQL's.
#[derive(Parser)]
enum Judge {
    /// Tries random queries on plain bits. To see one again: --seed SEED --count 1.
    Random {
        #[command(flatten)]
        queries: Trials,
        #[arg(long, default_value_t = 8)]
        threads: usize,
        /// How many failures to shrink and show.
        #[arg(long, default_value_t = 5)]
        show: usize,
        /// Also show so many of the shortest queries that fell back to a sort.
        #[arg(long, default_value_t = 0)]
        show_sorted: usize,
        /// Tries only the shape of this name in shapes.txt. With `--class failing`, its expressions can fail.
        #[arg(long)]
        shape: Option<String>,
    },
    /// Tries random queries on a real network, which it starts on this machine.
    Network {
        /// The program to run.
        #[arg(long, default_value = "target/release/trefoil")]
        trefoil: PathBuf,
        #[command(flatten)]
        queries: Trials,
    },
    /// Tries given queries on plain bits, each on many sets of hostile data.
    Sql {
        /// SQL text, or the name of a file that holds it.
        #[arg(required = true)]
        queries: Vec<String>,
        #[arg(long, default_value_t = 20)]
        datasets: u64,
        /// Gives each set of data a random schema.
        #[arg(long)]
        schemas: bool,
    },
    /// Runs TPC-H on a network of three parties on this machine, and prints each query's seconds and bytes.
    Tpch(tpch::Benchmark),
    /// Tries given queries on synthetic OMOP hospitals.
    Omop(omop::Queries),
    /// Tries cohort definitions on such hospitals, and compares with Circe's scripts.
    Cohorts(omop::Cohorts),
    /// Counts what queries and cohort definitions cost on such hospitals, at full size.
    OmopCosts(omop::Costs),
    /// Compiles damaged queries, and prints those that crash the planner.
    Mangle {
        #[arg(long, default_value_t = 0)]
        seed: u64,
        #[arg(long, default_value_t = 10_000)]
        count: u64,
    },
    /// Prints the normal form of a query on the Tidewater schema.
    Tree { sql: String },
    /// Writes random queries as a workload folder, laid out like workload/, to be run on a real network.
    Workload {
        folder: PathBuf,
        #[command(flatten)]
        queries: Trials,
    },
}

fn main() -> Result<ExitCode> {
    // A panic of the engine is reported as a failure, once; shrinking would print it hundreds of times.
    if std::env::var_os("JUDGE_PANICS").is_none() {
        std::panic::set_hook(Box::new(|_| ()));
    }
    let passed = match Judge::parse() {
        Judge::Random { mut queries, threads, show, show_sorted, shape } => {
            if let Some(name) = shape {
                queries.class = Class::Shape(name.leak(), queries.class == Class::Failing);
            }
            report(&queries, queries.run(threads, show)?, show, show_sorted)?
        }
        Judge::Network { trefoil, queries } => report(&queries, queries.run_on_network(&trefoil)?, 1, 0)?,
        Judge::Sql { queries, datasets, schemas } => {
            let mut oracle = Oracle::open()?;
            queries.iter().try_fold(true, |passed, query| {
                given(&mut oracle, query, datasets, schemas).map(|ok| ok && passed)
            })?
        }
        Judge::Tpch(benchmark) => benchmark.run()?,
        Judge::Omop(queries) => queries.run()?,
        Judge::Cohorts(cohorts) => try_cohorts(&cohorts)?,
        Judge::OmopCosts(costs) => costs.run().map(|()| true)?,
        Judge::Mangle { seed, count } => {
            let schema = Schema::parse(SCHEMA, 18)?;
            let crashing = (seed..seed + count).filter(|&seed| crashes(&schema, &mangled(seed)));
            crashing.inspect(|&seed| println!("-- seed {seed}\n{};", mangled(seed))).count() == 0
        }
        Judge::Tree { sql } => {
            print!("{}", trefoil_sql::parse(&Schema::parse(SCHEMA, 18)?, &sql)?.rel);
            true
        }
        Judge::Workload { folder, queries } => workload(&folder, &queries).map(|()| true)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn report(trials: &Trials, mut summary: Summary, show: usize, show_sorted: usize) -> Result<bool> {
    let schema = Schema::parse(SCHEMA, 18)?;
    summary.sorted.sort_by_key(|(method, sql)| (std::cmp::Reverse(*method), sql.len()));
    summary.sorted.iter().take(show_sorted).for_each(|(method, sql)| println!("-- {method:?}\n{sql};\n"));
    for (seed, error) in summary.unjudged.iter().take(show) {
        println!("-- seed {seed}: PostgreSQL says {}", error.lines().next().unwrap_or_default());
    }
    summary.failures.sort_by_key(|failure| (failure.data.tables.concat().len(), failure.sql.len()));
    for (place, failure) in summary.failures.iter().enumerate() {
        if place < show {
            println!("{}{}", trials.own_schema(failure.seed).unwrap_or_default(), failure.report(&schema));
        } else {
            println!("-- seed {}: {:?}", failure.seed, failure.verdict);
        }
    }
    println!("{summary}");
    let has_enough = summary.right >= trials.least_right();
    if !has_enough {
        println!("too few are right: {} must be", trials.least_right());
    }
    Ok(has_enough && summary.failures.is_empty())
}

fn try_cohorts(cohorts: &omop::Cohorts) -> Result<bool> {
    let mut right = 0;
    cohorts.run(|omop::Trial { seed, definition, outcome }| {
        println!("seed {seed}: {outcome}");
        match outcome {
            omop::Outcome::Right { .. } => right += 1,
            _ => println!("{definition}"),
        }
    })?;
    println!("{right} of {} are right", cohorts.count);
    Ok(right == cohorts.count)
}

fn given(oracle: &mut Oracle, query: &str, datasets: u64, schemas: bool) -> Result<bool> {
    let sql = if Path::new(query).is_file() { std::fs::read_to_string(query)? } else { query.to_owned() };
    let (mut worst, mut all_rows) = (Method::Scans, 0);
    for seed in 0..datasets {
        let ddl = if schemas { random_schema(seed) } else { String::new() };
        let data = if schemas {
            oracle.define(&ddl)?;
            Data::varied(&oracle.schema, seed, 1)
        } else {
            Data::hostile(&oracle.schema, seed, 1)
        };
        oracle.load(&data)?;
        match oracle.judge(&sql)? {
            Verdict::Right { method, rows } => (worst, all_rows) = (worst.max(method), all_rows + rows),
            verdict => {
                println!(
                    "{ddl}{}",
                    oracle.shrink_data(Case { seed, verdict, sql, data })?.report(&oracle.schema)
                );
                return Ok(false);
            }
        }
    }
    println!("right, {worst:?}, {all_rows} rows in all: {query}");
    Ok(true)
}

fn workload(folder: &Path, queries: &Trials) -> Result<()> {
    let class = folder.join("queries").join(format!("{:?}", queries.class).to_lowercase());
    std::fs::create_dir_all(&class)?;
    std::fs::write(folder.join("schema.sql"), SCHEMA)?;
    std::fs::write(folder.join("generate.sql"), include_str!("../../../workload/generate.sql"))?;
    for seed in queries.seeds() {
        std::fs::write(
            class.join(format!("seed_{seed}.sql")),
            query(&mut Choices::random(seed), queries.class) + "\n",
        )?;
    }
    Ok(())
}
