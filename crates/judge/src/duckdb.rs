//! DuckDB, the judge, in a Python process.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, anyhow};

use crate::Rows;

/// An in-memory database, set to divide integers and to order NULLs as PostgreSQL does.
pub struct DuckDb {
    process: Child,
    replies: BufReader<ChildStdout>,
}

/// The right answer to a query.
#[derive(serde::Deserialize)]
pub struct Answer {
    pub rows: Rows,
    /// Which columns are floating point.
    inexact: Vec<bool>,
}

impl DuckDb {
    /// Starts the Python that `TREFOIL_PYTHON` names, or else `python3`.
    pub fn start() -> Result<DuckDb> {
        let python = std::env::var("TREFOIL_PYTHON").unwrap_or_else(|_| "python3".to_owned());
        let mut command = Command::new(&python);
        command.args(["-P", "-c", include_str!("duckdb.py")]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.spawn().with_context(|| format!("cannot run {python}"))?;
        let replies = BufReader::new(process.stdout.take().expect("it is piped"));
        Ok(DuckDb { process, replies })
    }

    /// Replaces the database with the one that `sql` makes.
    pub fn load(&mut self, sql: &str) -> Result<()> {
        self.exchange(None)?.and(self.run(sql)?).map(drop).map_err(|error| anyhow!("DuckDB: {error}"))
    }

    /// The answer to `sql`, or DuckDB's reason for giving none.
    pub fn run(&mut self, sql: &str) -> Result<Result<Answer, String>> {
        self.exchange(Some(sql))
    }

    fn exchange(&mut self, request: Option<&str>) -> Result<Result<Answer, String>> {
        let (requests, mut reply) = (self.process.stdin.as_mut().expect("it is piped"), String::new());
        writeln!(requests, "{}", serde_json::to_string(&request)?)?;
        self.replies.read_line(&mut reply)?;
        serde_json::from_str(&reply).context("DuckDB has stopped; is the Python package duckdb installed?")
    }
}

impl Drop for DuckDb {
    fn drop(&mut self) {
        // Waiting closes its input, which ends it. There is nothing to do if it has ended already.
        let _ = self.process.wait();
    }
}

impl Answer {
    /// How `rows` differ from this answer, if they do.
    pub fn difference(&self, rows: &Rows, ordered: bool) -> Option<String> {
        let mut unmatched: Vec<_> = rows.iter().collect();
        for wanted in &self.rows {
            let fits = |row: &&Vec<Option<String>>| {
                let mut cells = row.iter().zip(wanted).zip(&self.inexact);
                row.len() == wanted.len() && cells.all(|((got, wanted), &inexact)| same(got, wanted, inexact))
            };
            match unmatched.iter().position(fits) {
                None => return Some(format!("lacks the row {}", show(wanted))),
                Some(1..) if ordered => return Some(format!("has the row {} out of order", show(wanted))),
                Some(place) => unmatched.remove(place),
            };
        }
        unmatched.first().map(|extra| format!("has the extra row {}", show(extra)))
    }
}

/// A row on one line.
pub fn show(row: &[Option<String>]) -> String {
    row.iter().map(|cell| cell.as_deref().unwrap_or("NULL")).collect::<Vec<_>>().join(" | ")
}

fn same(got: &Option<String>, wanted: &Option<String>, inexact: bool) -> bool {
    let (Some(got), Some(wanted)) = (got, wanted) else { return got == wanted };
    match (got.parse::<f64>(), wanted.parse::<f64>()) {
        (Ok(got), Ok(wanted)) if inexact => (got - wanted).abs() <= 1e-12 * wanted.abs().max(1.0),
        (Ok(_), Ok(_)) => without_trailing_zeros(got) == without_trailing_zeros(wanted),
        _ => got == wanted,
    }
}

fn without_trailing_zeros(number: &str) -> &str {
    if number.contains('.') { number.trim_end_matches('0').trim_end_matches('.') } else { number }
}
