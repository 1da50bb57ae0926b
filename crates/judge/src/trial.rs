//! Tries generated queries, and shrinks those that fail.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use anyhow::Result;
use trefoil_schema::Schema;

use crate::{Choices, Class, Data, DuckDb, Plain, SCHEMA, query};

/// So many neighbouring seeds share their data, since loading it takes longer than a query.
const SEEDS_PER_DATA: u64 = 10;
/// How many simpler cases are tried for one failure.
const SHRINK_TRIES: usize = 400;

/// The engine and DuckDB, holding the same data.
pub struct Court {
    pub schema: Schema,
    pub plain: Plain,
    pub duckdb: DuckDb,
}

/// How one query fared.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Right {
        sorted: bool,
        rows: usize,
    },
    Wrong(String),
    /// The engine gave an error, or panicked.
    Refused(String),
    /// DuckDB gave an error.
    Unjudged(String),
}

/// A query that failed, made as simple as it could be.
pub struct Failure {
    pub seed: u64,
    pub verdict: Verdict,
    pub sql: String,
    pub data: Data,
}

/// How many queries fared how.
#[derive(Default)]
pub struct Summary {
    pub right: usize,
    /// Of the right ones, the seeds of those that fell back to a sort.
    pub sorted: Vec<u64>,
    /// Of the right ones, those with no rows.
    pub empty: usize,
    pub unjudged: Vec<(u64, String)>,
    pub failures: Vec<Failure>,
}

impl Court {
    /// A court for the Tidewater schema, with no rows yet.
    pub fn open() -> Result<Court> {
        let schema = Schema::parse(SCHEMA, 18)?;
        let plain = Plain::new(&schema, &Data { tables: vec![Vec::new(); 3], padding: 0, chunk_len: 8 })?;
        Ok(Court { schema, plain, duckdb: DuckDb::start()? })
    }

    /// Gives both sides `data`.
    pub fn load(&mut self, data: &Data) -> Result<()> {
        self.plain = Plain::new(&self.schema, data)?;
        let tables = SCHEMA.split("CREATE INDEX").next().unwrap_or_default();
        self.duckdb.load(&format!("{tables}{}", data.inserts(&self.schema)))
    }

    /// Runs `sql` on both sides.
    pub fn judge(&mut self, sql: &str) -> Result<Verdict> {
        let answer = match self.duckdb.run(sql)? {
            Ok(answer) => answer,
            Err(error) => return Ok(Verdict::Unjudged(error)),
        };
        let run = match catch_unwind(AssertUnwindSafe(|| self.plain.run(sql))) {
            Ok(Ok(run)) => run,
            Ok(Err(error)) => return Ok(Verdict::Refused(error.to_string())),
            Err(panic) => {
                let message =
                    panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
                return Ok(Verdict::Refused(format!("panicked: {}", message.unwrap_or_default())));
            }
        };
        let right = Verdict::Right { sorted: run.sorted, rows: run.rows.len() };
        let Some(difference) = answer.difference(&run.rows, is_ordered(sql)) else { return Ok(right) };
        // DuckDB's optimiser has bugs too, so its plainest plan has the last word.
        let appeal = self.duckdb.run(&format!("PRAGMA disable_optimizer; {sql}"))?;
        self.duckdb.run("PRAGMA enable_optimizer")?.map_err(anyhow::Error::msg)?;
        let upheld = appeal.is_ok_and(|answer| answer.difference(&run.rows, is_ordered(sql)).is_none());
        Ok(if upheld { right } else { Verdict::Wrong(difference) })
    }

    /// Makes the query simpler, and then the data, for as long as it fails in the same way.
    fn shrink(&mut self, mut failure: Failure, mut choices: Vec<usize>, class: Class) -> Result<Failure> {
        let mut tries = 0..SHRINK_TRIES;
        for width in [64, 16, 8, 4, 2, 1, 1] {
            for (start, delete) in (0..choices.len()).flat_map(|start| [(start, true), (start, false)]) {
                let mut simpler = choices.clone();
                let range = start.min(simpler.len())..(start + width).min(simpler.len());
                if delete {
                    drop(simpler.drain(range))
                } else {
                    simpler[range].fill(0)
                }
                let mut replay = Choices::replay(simpler);
                let sql = query(&mut replay, class);
                if sql.len() < failure.sql.len() && tries.next().is_some() {
                    let verdict = self.judge(&sql)?;
                    if alike(&verdict, &failure.verdict) {
                        (failure.sql, failure.verdict, choices) = (sql, verdict, replay.made);
                    }
                }
            }
        }
        self.shrink_data(failure)
    }

    /// Takes rows away for as long as the query fails in the same way.
    pub fn shrink_data(&mut self, mut failure: Failure) -> Result<Failure> {
        for (width, table) in
            [64, 16, 4, 1].into_iter().flat_map(|width| (0..3).map(move |table| (width, table)))
        {
            for start in (0..failure.data.tables[table].len()).step_by(width).rev() {
                let mut data = failure.data.clone();
                let end = (start + width).min(data.tables[table].len());
                data.tables[table].drain(start..end);
                self.load(&data)?;
                let verdict = self.judge(&failure.sql)?;
                if alike(&verdict, &failure.verdict) {
                    (failure.data, failure.verdict) = (data, verdict);
                }
            }
        }
        Ok(failure)
    }
}

fn alike(a: &Verdict, b: &Verdict) -> bool {
    std::mem::discriminant(a) == std::mem::discriminant(b)
}

/// Whether the outermost query has an ORDER BY.
fn is_ordered(sql: &str) -> bool {
    let mut depth = 0;
    let outermost = sql.chars().filter(|&symbol| {
        depth += i32::from(symbol == '(') - i32::from(symbol == ')');
        depth == 0
    });
    outermost.collect::<String>().to_uppercase().contains("ORDER BY")
}

/// Tries the case of each seed, on so many threads. The first `shrunk` failures are shrunk.
pub fn trials(class: Class, seeds: Range<u64>, threads: usize, shrunk: usize) -> Result<Summary> {
    let groups = Mutex::new(seeds.start / SEEDS_PER_DATA..seeds.end.div_ceil(SEEDS_PER_DATA));
    let (summary, shrinks) = (Mutex::new(Summary::default()), Mutex::new(0..shrunk));
    let next = || groups.lock().expect("no holder panics").next();
    let work = || -> Result<()> {
        let mut court = Court::open()?;
        while let Some(group) = next() {
            let data = Data::hostile(&court.schema, group);
            court.load(&data)?;
            for seed in
                (group * SEEDS_PER_DATA..).take(SEEDS_PER_DATA as usize).filter(|seed| seeds.contains(seed))
            {
                let mut choices = Choices::random(seed);
                let sql = query(&mut choices, class);
                let mut failure = Failure { seed, verdict: court.judge(&sql)?, sql, data: data.clone() };
                let failed = matches!(failure.verdict, Verdict::Wrong(_) | Verdict::Refused(_));
                if failed && shrinks.lock().expect("no holder panics").next().is_some() {
                    failure = court.shrink(failure, choices.made, class)?;
                    court.load(&data)?;
                }
                summary.lock().expect("no holder panics").record(failure);
            }
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a trial catches the engine's panics"))
    })?;
    Ok(summary.into_inner().expect("no holder panics"))
}

impl Summary {
    fn record(&mut self, case: Failure) {
        match case.verdict {
            Verdict::Right { sorted, rows } => {
                self.right += 1;
                self.empty += usize::from(rows == 0);
                self.sorted.extend(sorted.then_some(case.seed));
            }
            Verdict::Unjudged(error) => self.unjudged.push((case.seed, error)),
            _ => self.failures.push(case),
        }
    }
}

impl std::fmt::Display for Summary {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (right, sorted, empty) = (self.right, self.sorted.len(), self.empty);
        write!(
            f,
            "{right} right ({sorted} by a sort, {empty} with no rows), {} failed, ",
            self.failures.len()
        )?;
        write!(f, "{} that DuckDB could not answer", self.unjudged.len())
    }
}

impl Failure {
    /// All that it takes to see the failure again.
    pub fn report(&self, schema: &Schema) -> String {
        let Failure { seed, verdict, sql, data } = self;
        let (padding, chunk_len) = (data.padding, data.chunk_len);
        format!(
            "-- seed {seed}, padding {padding}, chunks of {chunk_len}: {verdict:?}\n{}{sql};\n",
            data.inserts(schema)
        )
    }
}
