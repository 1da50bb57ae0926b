//! TPC-H: its data, its queries, and a run of them on a real network. See bench/tpch/README.md.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use tpchgen::generators::*;
use trefoil_schema::Schema;

use crate::{Network, Postgres};

/// The tables, with no key and no index.
pub const SCHEMA: &str = include_str!("../../../bench/tpch/schema.sql");

/// The text of query `number`, from 1 to 22.
pub fn query(number: usize) -> Result<String> {
    let path = format!("{}/../../bench/tpch/queries/q{number:02}.sql", env!("CARGO_MANIFEST_DIR"));
    std::fs::read_to_string(path).with_context(|| format!("there is no query {number}"))
}

/// The rows of each table of [`SCHEMA`] at a scale factor, each a list of cells.
pub fn tables(scale: f64) -> [Box<dyn Iterator<Item = Vec<String>>>; 8] {
    fn cells(
        rows: impl IntoIterator<Item: ToString, IntoIter: 'static>,
    ) -> Box<dyn Iterator<Item = Vec<String>>> {
        Box::new(
            rows.into_iter().map(|row| row.to_string().split_terminator('|').map(str::to_owned).collect()),
        )
    }
    [
        cells(RegionGenerator::new(scale, 1, 1)),
        cells(NationGenerator::new(scale, 1, 1)),
        cells(PartGenerator::new(scale, 1, 1)),
        cells(SupplierGenerator::new(scale, 1, 1)),
        cells(PartSuppGenerator::new(scale, 1, 1)),
        cells(CustomerGenerator::new(scale, 1, 1)),
        cells(OrderGenerator::new(scale, 1, 1)),
        cells(LineItemGenerator::new(scale, 1, 1)),
    ]
}

/// Writes a CSV file for each table into `folder`, and loads them into PostgreSQL. Returns each as `table=file`.
pub fn write_and_load(folder: &Path, scale: f64, postgres: &mut Postgres) -> Result<Vec<String>> {
    let mut files = Vec::new();
    // Without the indexes, the correlated subqueries would take minutes.
    postgres.load(&format!(
        "{SCHEMA} CREATE INDEX ON lineitem (l_partkey); CREATE INDEX ON lineitem (l_orderkey)"
    ))?;
    for (table, rows) in Schema::parse(SCHEMA, 1)?.tables.iter().zip(tables(scale)) {
        let path = folder.join(format!("{}.csv", table.name));
        let mut file = BufWriter::new(File::create(&path)?);
        writeln!(
            file,
            "{}",
            table.columns.iter().map(|column| &column.name[..]).collect::<Vec<_>>().join(",")
        )?;
        for row in rows {
            writeln!(file, "\"{}\"", row.join("\",\""))?;
        }
        file.flush()?;
        postgres.copy(&table.name, &path)?;
        files.push(format!("{}={}", table.name, path.display()));
    }
    Ok(files)
}

/// How to run the queries on a network of three parties on this machine.
#[derive(clap::Args)]
pub struct Benchmark {
    /// The queries to run, by number. By default, all 22.
    queries: Vec<usize>,
    #[arg(long, default_value_t = 0.1)]
    scale: f64,
    /// Workers in each party.
    #[arg(long, default_value_t = 2)]
    workers: usize,
    /// The delay between parties, each way.
    #[arg(long, default_value_t = 0)]
    delay_ms: u64,
    #[arg(long, default_value = "target/release/trefoil")]
    trefoil: PathBuf,
}

impl Benchmark {
    /// Prints a line for each query. Returns whether every answer was PostgreSQL's.
    pub fn run(&self) -> Result<bool> {
        let flags = format!("--hospitals 1 --workers {} --delay-ms {}", self.workers, self.delay_ms);
        let (network, mut postgres) = (Network::empty(&self.trefoil, SCHEMA, &flags)?, Postgres::start()?);
        let files = write_and_load(network.folder(), self.scale, &mut postgres)?;
        let upload =
            "upload --profile net/profiles/hospital-1.toml --batch all".split(' ').map(str::to_owned);
        network.call(&upload.chain(files).collect::<Vec<_>>())?;

        println!("query  seconds  GB from each party  rounds  answer");
        let mut all_right = true;
        for number in (1..=22).filter(|number| self.queries.is_empty() || self.queries.contains(number)) {
            all_right &= ask(&network, &mut postgres, number)?;
        }
        Ok(all_right)
    }
}

/// Prints the line of one query, and returns whether its answer was PostgreSQL's.
fn ask(network: &Network, postgres: &mut Postgres, number: usize) -> Result<bool> {
    let sql = query(number)?;
    let command =
        "query --profile net/profiles/researcher.toml --format csv --stats stats.json --".split(' ');
    let start = Instant::now();
    let answer = network.call(&command.chain([&sql[..]]).collect::<Vec<_>>())?;
    let seconds = start.elapsed().as_secs_f64();

    let mut rows = Vec::new();
    for record in csv::Reader::from_reader(answer.as_bytes()).records() {
        rows.push(record?.iter().map(|cell| (!cell.is_empty()).then(|| cell.to_owned())).collect());
    }
    // Rows that tie in a query's order may come either way.
    let difference = postgres.run(&sql)?.map_err(anyhow::Error::msg)?.difference(&rows, false);

    let stats: Stats = serde_json::from_reader(File::open(network.folder().join("stats.json"))?)?;
    let gigabytes = stats.bytes_sent.into_iter().max().unwrap_or(0) as f64 / 1e9;
    let verdict = difference.as_deref().unwrap_or("equals PostgreSQL's");
    println!("{number:5}  {seconds:7.1}  {gigabytes:18.2}  {:6}  {verdict}", stats.rounds);
    Ok(difference.is_none())
}

#[derive(serde::Deserialize)]
struct Stats {
    bytes_sent: [u64; 3],
    rounds: u64,
}
