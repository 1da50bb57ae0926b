//! Synthetic hospitals in the OMOP Common Data Model with their vocabulary, on plain bits and in PostgreSQL.

use std::fmt;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use tempfile::TempDir;
use trefoil_client::synth::omop::{Concepts, Population, SCHEMA};
use trefoil_plan::{Disclosure, Options};
use trefoil_schema::{Datum, HOSPITAL_COLUMN, Schema};
use trefoil_vocabulary::{Builder, VocabularyFile};

use crate::{Data, Plain, Postgres};

const FILE_NAME: &str = "vocabulary";
const HOSPITALS: u32 = 2;
const VOCABULARY: [&str; 3] = ["CONCEPT", "CONCEPT_ANCESTOR", "CONCEPT_RELATIONSHIP"];

/// One set of records, at Trefoil and at its judge.
pub struct Omop {
    /// With the vocabulary open.
    pub schema: Schema,
    pub concepts: Concepts,
    pub plain: Plain,
    /// It has the model's own types, and not those that the preset declares.
    pub postgres: Postgres,
    _folder: TempDir,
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

impl Omop {
    /// So many patients, whose records draw on about so many concepts.
    pub fn new(patients: u32, concepts: u64, seed: u64) -> Result<Omop> {
        Omop::with_changes(patients, concepts, seed, |_, _| ())
    }

    /// The same, after `change` has had the rows of all tables.
    pub fn with_changes(
        patients: u32,
        concepts: u64,
        seed: u64,
        change: impl FnOnce(&Schema, &mut [Vec<Vec<Datum>>]),
    ) -> Result<Omop> {
        let (folder, concepts) = (tempfile::tempdir()?, Concepts::new(concepts));
        concepts.write(folder.path())?;
        let schema = with_vocabulary(SCHEMA, folder.path())?;
        let population = Population { patients, concepts, hospitals: HOSPITALS, nights: 0, seed };
        let mut tables = vec![Vec::new(); schema.tables.len()];
        for record in (1..=HOSPITALS).flat_map(|hospital| population.records(&schema, hospital)) {
            tables[record.table].push(record.values);
        }
        change(&schema, &mut tables);
        let data = Data { tables, padding: 0, chunk_len: 1 << 14 };

        let mut postgres = Postgres::start()?;
        postgres.load(include_str!("../../../presets/omop/cdm.sql"))?;
        for dropped in &schema.dropped_columns {
            postgres.execute(&format!("ALTER TABLE {} DROP {}", dropped.table, dropped.column))?;
        }
        for table in &schema.tables {
            postgres.execute(&format!("ALTER TABLE {} ADD {HOSPITAL_COLUMN} SMALLINT", table.name))?;
        }
        postgres.execute(&data.inserts(&schema))?;
        for table in VOCABULARY {
            postgres.copy(table, &folder.path().join(format!("{table}.csv")))?;
        }
        postgres.execute("ANALYZE")?;
        let mut plain = Plain::new(&schema, &data)?;
        plain.options = Options { prefers_projections: seed % 2 == 1, ..Options::default() };
        plain.vocabulary = Some(VocabularyFile::open(&folder.path().join(FILE_NAME))?);
        Ok(Omop { schema, concepts, plain, postgres, _folder: folder })
    }

    /// Compares the rows, in any order.
    pub fn judge(&mut self, sql: &str) -> Result<Outcome> {
        self.compare(sql, sql)
    }

    /// Compares our answer to one query with PostgreSQL's to another.
    pub fn compare(&mut self, ours: &str, theirs: &str) -> Result<Outcome> {
        let wanted = match self.postgres.run(theirs)? {
            Ok(answer) => answer,
            Err(reason) => return Ok(Outcome::Unjudged(reason)),
        };
        Ok(match self.plain.run(ours) {
            Ok(run) => wanted
                .difference(&run.rows, false)
                .map_or(Outcome::Right { rows: run.rows.len() }, Outcome::Wrong),
            Err(error) => Outcome::Refused(error.to_string()),
        })
    }

    /// Why the policy refuses a query in self-service, if it does.
    pub fn refusal_in_self_service(&self, sql: &str) -> Option<String> {
        trefoil_plan::check_policy(&self.schema, sql, Disclosure::self_service(11))
            .err()
            .map(|error| error.message)
    }
}

/// The schema of `ddl`, with a vocabulary that is built of the files in `folder` and is kept there.
pub fn with_vocabulary(ddl: &str, folder: &Path) -> Result<Schema> {
    let (declared, path) = (Schema::parse(ddl, HOSPITALS)?, folder.join(FILE_NAME));
    let mut builder = Builder::new(&declared, &path)?;
    for table in VOCABULARY {
        builder.add_file(&table.to_lowercase(), &folder.join(format!("{table}.csv")))?;
    }
    builder.finish()?;
    with_built_vocabulary(ddl, &path)
}

/// The schema of `ddl`, with the vocabulary in `file`.
pub fn with_built_vocabulary(ddl: &str, file: &Path) -> Result<Schema> {
    let file = VocabularyFile::open(file)?;
    Ok(Schema::parse(&format!("{ddl}{}", file.id().declaration()), HOSPITALS)?
        .with_vocabulary(Arc::new(file)))
}

/// The queries in a file. Each ends with a semicolon at the end of a line.
pub fn queries_in(path: &Path) -> Result<Vec<String>> {
    let text = fs::read_to_string(path)?;
    Ok(text.split(";\n").map(str::trim).filter(|query| !query.is_empty()).map(str::to_owned).collect())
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
