//! The `judge` command.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Parser};
use trefoil_judge::*;

/// Judges Trefoil's answers by DuckDB's.
#[derive(Parser)]
enum Judge {
    /// Tries random queries on plain bits. To see one again: --seed SEED --count 1.
    Random {
        #[command(flatten)]
        queries: Queries,
        #[arg(long, default_value_t = 8)]
        threads: usize,
        /// How many failures to shrink and show.
        #[arg(long, default_value_t = 5)]
        show: usize,
        /// Also show so many of the shortest queries that fell back to a sort.
        #[arg(long, default_value_t = 0)]
        show_sorted: usize,
    },
    /// Tries given queries on plain bits, each on many sets of hostile data.
    Sql {
        /// SQL text, or the name of a file that holds it.
        #[arg(required = true)]
        queries: Vec<String>,
        #[arg(long, default_value_t = 20)]
        datasets: u64,
    },
    /// Runs TPC-H on a network of three parties on this machine, and prints each query's seconds and bytes.
    Tpch(tpch::Benchmark),
    /// Writes random queries as a workload folder, laid out like workload/, to be run on a real network.
    Workload {
        folder: PathBuf,
        #[command(flatten)]
        queries: Queries,
    },
}

#[derive(Args)]
struct Queries {
    #[arg(long, value_enum, default_value = "cohort")]
    class: Class,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 1000)]
    count: u64,
}

fn main() -> Result<ExitCode> {
    // A panic of the engine is reported as a failure, once; shrinking would print it hundreds of times.
    if std::env::var_os("JUDGE_PANICS").is_none() {
        std::panic::set_hook(Box::new(|_| ()));
    }
    let passed = match Judge::parse() {
        Judge::Random { queries, threads, show, show_sorted } => {
            random(&queries, threads, show, show_sorted)?
        }
        Judge::Sql { queries, datasets } => {
            let mut court = Court::open()?;
            queries
                .iter()
                .try_fold(true, |passed, query| given(&mut court, query, datasets).map(|ok| ok && passed))?
        }
        Judge::Tpch(benchmark) => benchmark.run()?,
        Judge::Workload { folder, queries } => workload(&folder, &queries).map(|()| true)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn random(queries: &Queries, threads: usize, show: usize, show_sorted: usize) -> Result<bool> {
    let schema = trefoil_schema::Schema::parse(SCHEMA, 18)?;
    let mut summary = trials(queries.class, queries.seed..queries.seed + queries.count, threads, show)?;
    let text = |&seed: &u64| query(&mut Choices::random(seed), queries.class);
    let mut sorted: Vec<String> = summary.sorted.iter().map(text).collect();
    sorted.sort_by_key(String::len);
    sorted.iter().take(show_sorted).for_each(|sql| println!("-- sorts\n{sql};\n"));
    for (seed, error) in summary.unjudged.iter().take(show) {
        println!("-- seed {seed}: DuckDB says {}", error.lines().next().unwrap_or_default());
    }
    summary.failures.sort_by_key(|failure| (failure.data.tables.concat().len(), failure.sql.len()));
    for (place, failure) in summary.failures.iter().enumerate() {
        if place < show {
            println!("{}", failure.report(&schema));
        } else {
            println!("-- seed {}: {:?}", failure.seed, failure.verdict);
        }
    }
    println!("{summary}");
    Ok(summary.failures.is_empty())
}

fn given(court: &mut Court, query: &str, datasets: u64) -> Result<bool> {
    let sql = if Path::new(query).is_file() { std::fs::read_to_string(query)? } else { query.to_owned() };
    let (mut sorts, mut all_rows) = (false, 0);
    for seed in 0..datasets {
        let data = Data::hostile(&court.schema, seed);
        court.load(&data)?;
        match court.judge(&sql)? {
            Verdict::Right { sorted, rows } => (sorts, all_rows) = (sorts || sorted, all_rows + rows),
            verdict => {
                println!(
                    "{}",
                    court.shrink_data(Failure { seed, verdict, sql, data })?.report(&court.schema)
                );
                return Ok(false);
            }
        }
    }
    println!("right{}, {all_rows} rows in all: {query}", if sorts { ", by a sort" } else { "" });
    Ok(true)
}

fn workload(folder: &Path, queries: &Queries) -> Result<()> {
    let class = folder.join("queries").join(format!("{:?}", queries.class).to_lowercase());
    std::fs::create_dir_all(&class)?;
    std::fs::write(folder.join("schema.sql"), SCHEMA)?;
    std::fs::write(folder.join("generate.sql"), include_str!("../../../workload/generate.sql"))?;
    for seed in queries.seed..queries.seed + queries.count {
        std::fs::write(
            class.join(format!("seed_{seed}.sql")),
            query(&mut Choices::random(seed), queries.class) + "\n",
        )?;
    }
    Ok(())
}
