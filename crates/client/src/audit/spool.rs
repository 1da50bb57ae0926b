//! An audit's temporary file, which brings the three parties' entries of each query together.

use std::sync::Mutex;

use rusqlite::{Connection, Params, Row, params};
use serde::de::DeserializeOwned;
use trefoil_protocol::audit::Question;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, decode, encode};
use trefoil_wire::Party;

use super::AuditedQuery;
use super::reading::Sighting;

/// Nothing has to outlast a crash, and the system's cache does the rest.
const TABLES: &str = "
    PRAGMA journal_mode = OFF;
    PRAGMA cache_size = -256;
    BEGIN;
    CREATE TABLE sightings (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;
    CREATE TABLE shown (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;
    CREATE TABLE texts (identity BLOB PRIMARY KEY, researcher TEXT, sql TEXT);
    CREATE TABLE releases (identity BLOB, steward TEXT, party INT, PRIMARY KEY (identity, steward, party)) WITHOUT ROWID;";
const ROWS_AT_ONCE: u32 = 64;

pub(super) struct Spool(Mutex<Connection>);

impl Spool {
    /// SQLite makes the file private, and takes its name away at once.
    pub(super) fn new() -> Result<Self, Failure> {
        let connection = Connection::open("").map_err(failed)?;
        connection.execute_batch(TABLES).map_err(failed)?;
        Ok(Self(connection.into()))
    }

    /// Takes an entry that so many records of its log follow.
    pub(super) fn add(&self, question: &Question, age: u64, sighting: &Sighting) -> Result<(), Failure> {
        let key = [&question.submission().0[..], &[sighting.party as u8], &(!age).to_be_bytes()].concat();
        self.execute("INSERT INTO sightings VALUES (?, ?)", params![key, encode(sighting)])?;
        let text = params![sighting.identity.0, question.researcher, question.request.sql];
        self.execute("INSERT OR IGNORE INTO texts VALUES (?, ?, ?)", text)
    }

    pub(super) fn add_release(&self, identity: Digest, steward: &str, party: Party) -> Result<(), Failure> {
        self.execute(
            "INSERT OR IGNORE INTO releases VALUES (?, ?, ?)",
            params![identity.0, steward, party as u8],
        )
    }

    pub(super) fn show(&self, identity: Digest, query: &AuditedQuery) -> Result<(), Failure> {
        let key = [&query.time_s.to_be_bytes()[..], &identity.0].concat();
        self.execute("INSERT INTO shown VALUES (?, ?)", params![key, encode(query)])
    }

    /// The researcher and the SQL of a query that was added.
    pub(super) fn text_of(&self, identity: Digest) -> Result<(String, String), Failure> {
        let sql = "SELECT researcher, sql FROM texts WHERE identity = ?";
        self.select(sql, [identity.0], |row| row.try_into())?.pop().ok_or_else(|| failed("it has lost a row"))
    }

    /// Each steward who is said to have released a result, with a party that says so.
    pub(super) fn releases_of(&self, identity: Digest) -> Result<Vec<(String, Party)>, Failure> {
        let sql = "SELECT steward, party FROM releases WHERE identity = ?";
        self.select(sql, [identity.0], |row| Ok((row.get(0)?, row.get::<_, u8>(1)?.into())))
    }

    /// Gives `take` all entries of one submission at a time: by party, and each party's oldest first.
    pub(super) fn for_each_submission(
        &self,
        mut take: impl FnMut(Vec<Sighting>) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let (mut submission, mut sightings) = (Digest::default().0, Vec::new());
        self.for_each("sightings", |key, sighting| {
            if !key.starts_with(&submission) {
                submission = *key.first_chunk().expect("a key begins with a digest");
                take(std::mem::take(&mut sightings))?;
            }
            sightings.push(sighting);
            Ok::<_, Failure>(())
        })?;
        take(sightings)
    }

    pub(super) fn for_each_shown<E: From<Failure>>(
        &self,
        mut take: impl FnMut(AuditedQuery) -> Result<(), E>,
    ) -> Result<(), E> {
        self.for_each("shown", |_, query| take(query))
    }

    /// Goes through a table by its keys. `take` may use the other tables.
    fn for_each<T: DeserializeOwned, E: From<Failure>>(
        &self,
        table: &str,
        mut take: impl FnMut(&[u8], T) -> Result<(), E>,
    ) -> Result<(), E> {
        let sql = format!("SELECT key, value FROM {table} WHERE key > ? ORDER BY key LIMIT {ROWS_AT_ONCE}");
        let mut last = Vec::<u8>::new();
        loop {
            let rows: Vec<(Vec<u8>, Vec<u8>)> = self.select(&sql, [&last], |row| row.try_into())?;
            if rows.is_empty() {
                return Ok(());
            }
            for (key, value) in rows {
                take(&key, decode(&value).ok_or_else(|| failed("a row is damaged"))?)?;
                last = key;
            }
        }
    }

    fn execute(&self, sql: &str, values: impl Params) -> Result<(), Failure> {
        let connection = self.0.lock().expect("no statement panics");
        connection.prepare(sql).and_then(|mut it| it.execute(values)).map(drop).map_err(failed)
    }

    fn select<T>(
        &self,
        sql: &str,
        values: impl Params,
        read: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>, Failure> {
        let connection = self.0.lock().expect("no statement panics");
        connection.prepare(sql).and_then(|mut it| it.query_map(values, read)?.collect()).map_err(failed)
    }
}

fn failed(error: impl std::fmt::Display) -> Failure {
    Failure::Unavailable(format!("the audit's temporary file has failed: {error}. TMPDIR names its folder"))
}
