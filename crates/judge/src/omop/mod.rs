//! Synthetic hospitals in the OMOP Common Data Model with their vocabulary, on plain bits and in PostgreSQL.

mod cohorts;
mod costs;

use std::fmt;
use std::fs;
use std::path::Path;

use anyhow::Result;
pub use cohorts::{Cohorts, Trial};
pub use costs::Costs;
use tempfile::TempDir;
use trefoil_client::files::build_vocabulary;
use trefoil_client::synth::omop::{Concepts, Population, SCHEMA};
use trefoil_plan::{Disclosure, Options};
use trefoil_schema::{Datum, Schema};

use crate::{Data, Plain, Postgres, Rows};

const HOSPITALS: u32 = 3;
const VOCABULARY: [&str; 3] = ["CONCEPT", "CONCEPT_ANCESTOR", "CONCEPT_RELATIONSHIP"];

/// The preset, with a synthetic vocabulary that can be read for as long as this lives.
pub struct Preset {
    pub schema: Schema,
    pub concepts: Concepts,
    folder: TempDir,
}

/// One set of records, at Trefoil and at its judge.
pub struct Omop {
    pub preset: Preset,
    pub plain: Plain,
    pub postgres: Postgres,
}

/// What came of one query.
#[derive(Debug, PartialEq, Eq)]
pub enum Outcome {
    Right {
        rows: usize,
    },
    Wrong(String),
    Refused(String),
    /// PostgreSQL gives no answer.
    Unjudged(String),
}

impl Preset {
    /// It has about so many concepts, and `more` DDL at its end.
    pub fn new(concepts: u64, more: &str) -> Result<Preset> {
        let (folder, concepts) = (tempfile::tempdir()?, Concepts::new(concepts));
        concepts.write(folder.path())?;
        let files =
            VOCABULARY.map(|table| (table.to_lowercase(), folder.path().join(format!("{table}.csv"))));
        let path = folder.path().join("built");
        let id = build_vocabulary(&Schema::parse(SCHEMA, HOSPITALS)?, files.into(), &path, |_, _| ())?;
        let schema = Schema::parse(&format!("{SCHEMA}{more}{}", id.declaration()), HOSPITALS)?;
        schema.check_declarations()?;
        let library = trefoil_vocabulary::Library::new(folder.path().to_owned());
        let path = library.path(library.add(&path)?);
        Ok(Preset { schema: schema.with_vocabulary_at(path), concepts, folder })
    }

    /// The rows of each table, for so many patients.
    pub fn records(&self, patients: u32, rows_each: u32, seed: u64) -> Vec<Vec<Vec<Datum>>> {
        let population = Population {
            patients,
            rows_each,
            concepts: self.concepts,
            hospitals: HOSPITALS,
            nights: 0,
            seed,
        };
        let mut tables = vec![Vec::new(); self.schema.tables.len()];
        for record in (1..=HOSPITALS).flat_map(|hospital| population.records(&self.schema, hospital)) {
            tables[record.table].push(record.values);
        }
        tables
    }
}

/// The tables of a schema with their types and nothing else, as PostgreSQL takes them.
pub fn plain_ddl(schema: &Schema) -> String {
    let create = |table: &trefoil_schema::Table| {
        let columns = table.columns.iter().map(|column| format!("\"{}\" {}", column.name, column.ty));
        format!("CREATE TABLE {} ({});", table.name, columns.collect::<Vec<_>>().join(", "))
    };
    schema.all_tables().map(create).collect()
}

impl Omop {
    /// Stores the rows of all `tables` on both sides.
    pub fn new(preset: Preset, tables: Vec<Vec<Vec<Datum>>>) -> Result<Omop> {
        let data = Data { tables, padding: 0, chunk_len: 1 << 14 };
        let mut postgres = Postgres::start()?;
        postgres.load(&(plain_ddl(&preset.schema) + &data.inserts(&preset.schema)))?;
        for table in VOCABULARY {
            postgres.copy_by_header(table, &preset.folder.path().join(format!("{table}.csv")))?;
        }
        postgres.execute("ANALYZE")?;
        let mut plain = Plain::new(&preset.schema, &data)?;
        plain.options =
            Options { prefers_projections: plain.options.prefers_projections, ..Options::default() };
        Ok(Omop { preset, plain, postgres })
    }

    /// Compares the rows, in any order.
    pub fn judge(&mut self, sql: &str) -> Result<Outcome> {
        self.compare(sql, sql)
    }

    /// Compares our answer to one query with PostgreSQL's to another.
    pub fn compare(&mut self, ours: &str, theirs: &str) -> Result<Outcome> {
        let rows = self.plain.run(ours).map(|run| run.rows).map_err(|error| error.to_string());
        self.outcome(rows, theirs)
    }

    /// Compares PostgreSQL's answers to two queries.
    pub fn compare_in_postgresql(&mut self, ours: &str, theirs: &str) -> Result<Outcome> {
        let rows = self.postgres.run(ours)?.map(|answer| answer.rows);
        self.outcome(rows, theirs)
    }

    fn outcome(&mut self, ours: Result<Rows, String>, theirs: &str) -> Result<Outcome> {
        Ok(match (ours, self.postgres.run(theirs)?) {
            (_, Err(reason)) => Outcome::Unjudged(reason),
            (Err(reason), _) => Outcome::Refused(reason),
            (Ok(rows), Ok(wanted)) => {
                wanted.difference(&rows, false).map_or(Outcome::Right { rows: rows.len() }, Outcome::Wrong)
            }
        })
    }

    /// Why the parties would refuse a query under a study, if they would.
    pub fn refusal_under_a_study(&self, sql: &str) -> Option<String> {
        let disclosure = Some(Disclosure { suppresses: true, ..Disclosure::approved(11) });
        self.plain
            .run_with(sql, &Options { disclosure, ..Options::default() })
            .err()
            .map(|error| error.to_string())
    }
}

/// The queries in a file. Each ends with a semicolon at the end of a line.
pub fn queries_in(path: &Path) -> Result<Vec<String>> {
    let text = fs::read_to_string(path)?;
    Ok(text.split(";\n").map(str::trim).filter(|query| !query.is_empty()).map(str::to_owned).collect())
}

/// Queries on synthetic OMOP hospitals.
#[derive(Clone, Debug, clap::Args)]
pub struct Queries {
    #[arg(long, default_value_t = 60)]
    pub patients: u32,
    #[arg(long, default_value_t = 5000)]
    pub concepts: u64,
    /// Each has queries that end with a semicolon at the end of a line.
    pub files: Vec<std::path::PathBuf>,
}

impl Queries {
    /// Prints what comes of each query, with no policy and under a study. Returns whether none was wrong.
    pub fn run(&self) -> Result<bool> {
        let preset = Preset::new(self.concepts, "")?;
        let records = preset.records(self.patients, 150, 1);
        let (mut omop, mut all_right) = (Omop::new(preset, records)?, true);
        for file in &self.files {
            for (sql, number) in queries_in(file)?.iter().zip(1..) {
                let outcome = omop.judge(sql)?;
                let refusal =
                    matches!(outcome, Outcome::Right { .. }).then(|| omop.refusal_under_a_study(sql));
                let refusal = refusal.flatten().map(|why| format!("; but under a study: {why}"));
                println!("{}:{number}: {outcome}{}", file.display(), refusal.unwrap_or_default());
                all_right &= !matches!(outcome, Outcome::Wrong(_));
            }
        }
        Ok(all_right)
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Outcome::Right { rows } => write!(f, "right, {rows} rows"),
            Outcome::Wrong(difference) => write!(f, "WRONG: it {difference}"),
            Outcome::Refused(reason) => write!(f, "refused: {reason}"),
            Outcome::Unjudged(reason) => write!(f, "unjudged: PostgreSQL says {reason}"),
        }
    }
}
