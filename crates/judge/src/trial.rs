//! Tries generated queries, and shrinks those that fail.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use trefoil_schema::Schema;

use crate::{
    Choices, Class, Data, Method, Network, Plain, Postgres, Run, SCHEMA, query, random_schema, translation,
};

/// So many neighbouring seeds share their data, since loading it takes longer than a query.
const SEEDS_PER_DATA: u64 = 10;
/// How many simpler cases are tried for one failure.
const SHRINK_TRIES: usize = 400;
/// A run says nothing until it ends, except of queries that take longer than this.
const SLOW: Duration = Duration::from_secs(10);

/// In place of a CTE's `AS`, it makes that a stored table. PostgreSQL is given the CTE.
pub const STORED: &str = "AS TABLE WITH (max_rows = 1024)";

/// The text that a client sends for `sql` under the extract of a `cohort`.
pub fn under_extract(cohort: &str, max_rows: usize, sql: &str) -> String {
    format!("WITH e AS EXTRACT WITH (max_rows = {max_rows}) ({cohort}\n) ({sql}\n)")
}

/// What that means, with no extract. The cohort is a common table expression that is made `how`.
pub fn with_cohort_written_out(schema: &Schema, cohort: &str, how: &str, sql: &str) -> String {
    let restricted = schema.tables.iter().filter_map(|table| {
        let (name, patient) = (&table.name, &table.columns[table.patient_column()?].name);
        Some(format!(", {name} AS (SELECT * FROM {name} WHERE {patient} IN (SELECT * FROM members))"))
    });
    format!("WITH members {how} ({cohort}\n){} SELECT * FROM ({sql}\n) answer", String::from_iter(restricted))
}

/// The engine and PostgreSQL, holding the same data.
pub struct Oracle {
    pub schema: Schema,
    ddl: String,
    pub plain: Plain,
    postgres: Postgres,
    /// If there is one, it answers in place of `plain`.
    network: Option<Network>,
    /// The disclosure policy's least cell, if there is a policy.
    min_cell: Option<u32>,
    /// Whether the queries are generated.
    is_of_trials: bool,
}

/// How one query fared.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Right {
        method: Method,
        rows: usize,
    },
    Wrong(String),
    /// The engine gave an error, or panicked.
    Refused(String),
    /// The disclosure policy refused it, or withheld its answer.
    Declined(String),
    /// Both gave an error, and of one kind.
    Rejected(String),
    /// PostgreSQL gave an error that the engine need not give.
    Unjudged(String),
}

/// A query, its data, and how it fared.
pub struct Case {
    pub seed: u64,
    pub verdict: Verdict,
    pub sql: String,
    pub data: Data,
}

/// How many queries fared how.
#[derive(Default)]
pub struct Summary {
    pub right: usize,
    /// Of the right ones, those that fell back to a sort.
    pub sorted: Vec<(Method, String)>,
    /// Of the right ones, those with no rows.
    pub empty: usize,
    /// How many the disclosure policy declined, for each reason.
    pub declined: BTreeMap<String, usize>,
    /// How many ended in the same kind of error on both sides.
    pub rejected: usize,
    pub unjudged: Vec<(u64, String)>,
    pub failures: Vec<Case>,
}

impl Oracle {
    /// A oracle for the Tidewater schema, with no rows yet.
    pub fn open() -> Result<Oracle> {
        let schema = Schema::parse(SCHEMA, 18)?;
        let plain = Plain::new(&schema, &Data { tables: vec![Vec::new(); 3], padding: 0, chunk_len: 8 })?;
        Ok(Oracle {
            schema,
            ddl: SCHEMA.to_owned(),
            plain,
            postgres: Postgres::start()?,
            network: None,
            min_cell: None,
            is_of_trials: false,
        })
    }

    /// Takes another schema, whose indexes come last, for the next [`Oracle::load`].
    pub fn define(&mut self, ddl: &str) -> Result<()> {
        (self.schema, self.ddl) = (Schema::parse(ddl, 18)?, ddl.to_owned());
        Ok(())
    }

    /// Gives both sides `data`.
    pub fn load(&mut self, data: &Data) -> Result<()> {
        self.plain = Plain::new(&self.schema, data)?.guarded(self.min_cell);
        // So few rows would seldom be sorted within their keys.
        self.plain.options.prefers_sorts = self.is_of_trials && data.chunk_len.ilog2() % 4 == 1;
        let tables = self.ddl.split("CREATE INDEX").next().unwrap_or_default();
        self.postgres.load(&format!("{tables}{}", data.inserts(&self.schema)))
    }

    fn run(&self, sql: &str) -> Result<Run> {
        let run = self.plain.run(sql)?;
        self.network.iter().try_fold(run, |run, network| Ok(Run { rows: network.run(sql)?, ..run }))
    }

    /// Runs `sql` on both sides.
    pub fn judge(&mut self, sql: &str) -> Result<Verdict> {
        self.judge_by(sql, &sql.replace(STORED, "AS"))
    }

    /// Runs `sql` under the extract of a `cohort`. PostgreSQL runs it on tables that have only the rows of those patients.
    pub fn judge_under_extract(&mut self, cohort: &str, sql: &str) -> Result<Verdict> {
        let theirs = with_cohort_written_out(&self.schema, cohort, "AS MATERIALIZED", sql);
        self.judge_by(&under_extract(cohort, 1 << 14, sql), &theirs.replace(STORED, "AS"))
    }

    /// Runs `sql` in the engine, and `theirs` in PostgreSQL.
    fn judge_by(&mut self, sql: &str, theirs: &str) -> Result<Verdict> {
        let outcome = match catch_unwind(AssertUnwindSafe(|| self.run(sql))) {
            Ok(outcome) => outcome.map_err(|error| error.to_string()),
            Err(panic) => {
                let message =
                    panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
                return Ok(Verdict::Refused(format!("panicked: {}", message.unwrap_or_default())));
            }
        };
        Ok(match (self.postgres.run(theirs)?, outcome) {
            (Ok(mut answer), Ok(run)) => {
                answer.may_have_residue = self.is_of_trials && has_sums(sql);
                // A translation has names and types of its own.
                let columns =
                    answer.difference_in_columns(&run.columns).filter(|_| translation(sql).is_none());
                let difference = columns.or_else(|| answer.difference(&run.rows, is_ordered(sql)));
                difference.map_or(Verdict::Right { method: run.method, rows: run.rows.len() }, Verdict::Wrong)
            }
            (theirs, Err(ours)) if ours.contains("the disclosure policy") => {
                theirs.map_or_else(Verdict::Unjudged, |_| Verdict::Declined(ours))
            }
            (Ok(_), Err(error)) => Verdict::Refused(error),
            (Err(error), _) if is_only_postgresqls(&error) => Verdict::Unjudged(error),
            (Err(error), Ok(_)) => Verdict::Wrong(format!("is an answer, where PostgreSQL says {error}")),
            (Err(theirs), Err(ours)) if fault(&theirs) == fault(&ours) => Verdict::Rejected(theirs),
            (Err(theirs), Err(ours)) => Verdict::Refused(format!("{ours}, where PostgreSQL says {theirs}")),
        })
    }

    /// Makes the query simpler, and then the data, for as long as it fails in the same way.
    fn shrink(&mut self, mut failure: Case, mut choices: Vec<usize>, class: Class) -> Result<Case> {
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
    pub fn shrink_data(&mut self, mut failure: Case) -> Result<Case> {
        for (width, table) in [4096, 1024, 256, 64, 16, 4, 1]
            .into_iter()
            .flat_map(|width| (0..3).map(move |table| (width, table)))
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

/// Whether its floats may come from sums, which PostgreSQL rounds in the order of its plan.
fn has_sums(sql: &str) -> bool {
    ["SUM(", "AVG(", "CORR(", "COVAR_", "REGR_"].iter().any(|name| sql.contains(name))
}

/// Whether this is one of the errors that docs/sql.md says we do not have: an overflow, or a missing function.
fn is_only_postgresqls(error: &str) -> bool {
    let is_missing = ["function", "operator"].iter().any(|what| error.starts_with(what));
    is_missing
        || ["int out of range", "integer out of range", "field overflow"]
            .iter()
            .any(|end| error.ends_with(end))
}

/// Which fault of a value an error tells of. `None` for a fault of the query's text.
fn fault(error: &str) -> Option<&'static str> {
    let faults = [
        "division by zero",
        "logarithm of zero",
        "logarithm of a negative number",
        "square root of a negative number",
        "zero raised to a negative power",
        "yields a complex result",
        "field value out of range",
        "more than one row",
    ];
    faults.into_iter().find(|fault| error.contains(fault))
}

fn alike(a: &Verdict, b: &Verdict) -> bool {
    std::mem::discriminant(a) == std::mem::discriminant(b)
}

/// Whether the outermost query has an ORDER BY.
pub fn is_ordered(sql: &str) -> bool {
    let mut depth = 0;
    let outermost = sql.chars().filter(|&symbol| {
        depth += i32::from(symbol == '(') - i32::from(symbol == ')');
        depth == 0
    });
    outermost.collect::<String>().to_uppercase().contains("ORDER BY")
}

/// A run of generated queries.
#[derive(Clone, Debug, clap::Args)]
pub struct Trials {
    #[arg(long, value_enum, default_value = "cohort")]
    pub class: Class,
    /// The first seed. Each query has the next.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    #[arg(long, default_value_t = 1000)]
    pub count: u64,
    /// How many times the usual 80 rows the data has.
    #[arg(long, default_value_t = 1)]
    pub scale: usize,
    /// Pads each table by so many rows, in chunks of full length, so that the planner chooses as for a large network.
    #[arg(long)]
    pub padding: Option<usize>,
    /// On plain bits, applies the disclosure policy with this least cell. It may decline, but not change an answer.
    #[arg(long)]
    pub min_cell: Option<u32>,
}

impl Trials {
    /// The seeds of the queries.
    pub fn seeds(&self) -> Range<u64> {
        self.seed..self.seed + self.count
    }

    /// How many must get the right answer. Errors and refusals agree too easily.
    pub fn least_right(&self) -> usize {
        let percent = match (self.min_cell, self.class.can_fail()) {
            // Some shapes only return rows, which the policy refuses.
            (Some(_), _) if matches!(self.class, Class::Shape(..)) => 0,
            (Some(_), _) => 10,
            (None, true) => 60,
            // Some of its queries do not suit their random types.
            (None, false) if self.class == Class::Schemas => 85,
            (None, false) => 95,
        };
        self.count as usize * percent / 100
    }

    /// Tries them on plain bits, on so many threads. The first `shrunk` failures are shrunk.
    pub fn run(&self, threads: usize, shrunk: usize) -> Result<Summary> {
        let seeds = self.seeds();
        let groups = Mutex::new(seeds.start / SEEDS_PER_DATA..seeds.end.div_ceil(SEEDS_PER_DATA));
        let (summary, shrinks) = (Mutex::new(Summary::default()), Mutex::new(0..shrunk));
        let work = || -> Result<()> {
            let mut oracle = Oracle { min_cell: self.min_cell, is_of_trials: true, ..Oracle::open()? };
            while let Some(group) = next(&groups) {
                let mut data = self.data(&mut oracle, group)?;
                if let Some(padding) = self.padding {
                    (data.padding, data.chunk_len) = (padding, 1 << 20);
                }
                oracle.load(&data)?;
                let ours = (group * SEEDS_PER_DATA..).take(SEEDS_PER_DATA as usize);
                for seed in ours.filter(|seed| seeds.contains(seed)) {
                    let started = Instant::now();
                    let (mut case, choices) = self.try_one(&mut oracle, &data, seed)?;
                    if started.elapsed() > SLOW {
                        eprintln!("-- seed {seed} took {} s", started.elapsed().as_secs());
                    }
                    if matches!(case.verdict, Verdict::Wrong(_) | Verdict::Refused(_))
                        && next(&shrinks).is_some()
                    {
                        case = oracle.shrink(case, choices, self.class)?;
                        oracle.load(&data)?;
                    }
                    summary.lock().expect("no holder panics").record(case);
                }
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("a trial catches the engine's panics"))
        })?;
        Ok(summary.into_inner().expect("no holder panics"))
    }

    /// Tries them on a real network, run by the program `trefoil`, which holds the first seed's data.
    pub fn run_on_network(&self, trefoil: &Path) -> Result<Summary> {
        let (mut oracle, mut summary) =
            (Oracle { is_of_trials: true, ..Oracle::open()? }, Summary::default());
        ensure!(self.class != Class::Schemas, "random schemas are tried only on plain bits");
        let data = self.data(&mut oracle, self.seed / SEEDS_PER_DATA)?;
        oracle.load(&data)?;
        oracle.network = Some(Network::start(trefoil, &oracle.schema, &data)?);
        for seed in self.seeds() {
            summary.record(self.try_one(&mut oracle, &data, seed)?.0);
        }
        Ok(summary)
    }

    /// The DDL of the query with this seed, unless it is Tidewater's.
    pub fn own_schema(&self, seed: u64) -> Option<String> {
        (self.class == Class::Schemas).then(|| random_schema(seed / SEEDS_PER_DATA))
    }

    /// The data of a group of seeds. It gives `oracle` their schema.
    fn data(&self, oracle: &mut Oracle, group: u64) -> Result<Data> {
        let Some(ddl) = self.own_schema(group * SEEDS_PER_DATA) else {
            return Ok(Data::hostile(&oracle.schema, group, self.scale));
        };
        oracle.define(&ddl)?;
        Ok(Data::varied(&oracle.schema, group, self.scale))
    }

    /// The case of one seed, and the choices that made its query.
    fn try_one(&self, oracle: &mut Oracle, data: &Data, seed: u64) -> Result<(Case, Vec<usize>)> {
        let mut choices = Choices::random(seed);
        let sql = query(&mut choices, self.class);
        let verdict = match oracle.judge(&sql)? {
            // SQL leaves open whether a value is computed for a row that is then dropped. PostgreSQL often does so.
            Verdict::Wrong(why) if self.class.can_fail() && why.ends_with("division by zero") => {
                Verdict::Unjudged(why)
            }
            verdict => verdict,
        };
        Ok((Case { seed, verdict, sql, data: data.clone() }, choices.made))
    }
}

fn next<I: Iterator>(shared: &Mutex<I>) -> Option<I::Item> {
    shared.lock().expect("no holder panics").next()
}

impl Summary {
    fn record(&mut self, case: Case) {
        match case.verdict {
            Verdict::Right { method, rows } => {
                self.right += 1;
                self.empty += usize::from(rows == 0);
                self.sorted.extend((method != Method::Scans).then_some((method, case.sql)));
            }
            Verdict::Declined(why) => {
                *self.declined.entry(why.split('.').take(1).collect()).or_default() += 1
            }
            Verdict::Rejected(_) => self.rejected += 1,
            Verdict::Unjudged(error) => self.unjudged.push((case.seed, error)),
            _ => self.failures.push(case),
        }
    }
}

impl std::fmt::Display for Summary {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.declined.iter().try_for_each(|(why, count)| writeln!(f, "{count} {why}"))?;
        let count = |wanted| self.sorted.iter().filter(|(method, _)| *method == wanted).count();
        let (to_join, to_group) = (count(Method::SortsToJoin), count(Method::SortsToGroup));
        write!(f, "{} right ({to_join} sort to join, {to_group} more to group, ", self.right)?;
        write!(f, "{} have no rows), {} failed, ", self.empty, self.failures.len())?;
        write!(f, "{} errors on both sides, {} of PostgreSQL alone", self.rejected, self.unjudged.len())
    }
}

impl Case {
    /// All that it takes to see the failure again.
    pub fn report(&self, schema: &Schema) -> String {
        let Case { seed, verdict, sql, data } = self;
        let (padding, chunk_len) = (data.padding, data.chunk_len);
        format!(
            "-- seed {seed}, padding {padding}, chunks of {chunk_len}: {verdict:?}\n{}{sql};\n",
            data.inserts(schema)
        )
    }
}
