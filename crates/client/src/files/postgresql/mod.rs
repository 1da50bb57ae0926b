//! Reads rows straight from the hospital's PostgreSQL, so that no export has to lie on a disk.
//!
//! All queries see the database as it was at one moment. A snapshot alone does not give that: a table that is truncated
//! or replaced afterwards looks empty to it. So the tables are locked at the start and stay locked, and rows count only if
//! each locked table, and each function, is still the one that the snapshot has.

mod foreign;
mod link;
mod settings;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod tls_tests;
mod verifier;

use std::io::{self, Read};
use std::pin::Pin;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use foreign::ForeignTables;
use futures::TryStreamExt;
use link::{Fault, Link};
pub use settings::Database;
use tokio_postgres::CopyOutStream;
use tokio_postgres::types::Type;
use trefoil_wire::stretched;

use super::{Action, Dialect, Escapes, Problem, Reading, Sink, csv, times};

/// Values are spelled as the CSV reader expects.
const SPELLING: [(&str, &str); 2] = [("datestyle", "ISO"), ("extra_float_digits", "1")];
/// The locked tables and views whose file, name or definition is not the snapshot's, or that have lost or become a
/// partition or a child. Then all replaced functions and labels of enums, since no lock tells which were used.
///
/// The catalog's tables are read as of the snapshot, and its functions give the present. A row of the snapshot is
/// outdated if its `xmax` has committed. That has only the low 32 bits of a transaction's number.
const REPLACED: &str = "WITH outdated AS (
        SELECT relation, other FROM (SELECT inhparent, NULL::text, xmax::text::bigint FROM pg_inherits
                UNION ALL SELECT attrelid, NULL, xmax::text::bigint FROM pg_attribute WHERE NOT xmax = 0
                UNION ALL SELECT ev_class, NULL, xmax::text::bigint FROM pg_rewrite
                UNION ALL SELECT NULL, 'the label ' || enumlabel, xmax::text::bigint FROM pg_enum {functions}
            ) r (relation, other, ended), txid_snapshot_xmin(txid_current_snapshot()) oldest
        WHERE CASE WHEN ended <> 0 AND ((ended - oldest) & 4294967295) < 2147483648
            THEN txid_status(oldest + ((ended - oldest) & 4294967295)) = 'committed' END)
    SELECT l.relation::regclass::text
    FROM pg_locks l LEFT JOIN pg_class c ON c.oid = l.relation LEFT JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE l.pid = pg_backend_pid() AND l.locktype = 'relation' AND l.relation >= 16384
    AND pg_get_indexdef(l.relation) IS NULL
    AND (NULLIF(c.relfilenode, 0) IS DISTINCT FROM pg_relation_filenode(l.relation)
        OR quote_ident(n.nspname) || '.' || quote_ident(c.relname)
            IS DISTINCT FROM (pg_identify_object('pg_class'::regclass, l.relation, 0)).identity
        OR NOT c.relispartition AND pg_partition_root(l.relation)::oid <> l.relation
        OR l.relation IN (SELECT relation FROM outdated))
    UNION ALL SELECT other FROM outdated WHERE other IS NOT NULL";
/// Some warehouses let no reader see this table.
const FUNCTIONS: &str = "UNION ALL SELECT NULL, 'the function ' || proname, xmax::text::bigint FROM pg_proc
    WHERE prokind <> 'p' AND prorettype <> 'trigger'::regtype AND NOT pg_is_other_temp_schema(pronamespace)";
/// The stand-in for [`FUNCTIONS`]. Replacing a function also replaces the row that ties it to its schema.
const TIES_OF_FUNCTIONS: &str = "UNION ALL SELECT NULL, 'a function', xmax::text::bigint FROM pg_depend
    WHERE classid = 'pg_proc'::regclass AND refclassid = 'pg_namespace'::regclass
    AND NOT pg_is_other_temp_schema(refobjid)";
/// A reload that is under way at the start ends before the locks are granted, and after the snapshot.
const MAX_BEGINNINGS: u32 = 3;
/// How much longer than the first connection the second may take over a lock.
const HANDOVER: Duration = Duration::from_secs(10);

/// A fault that may pass ends the reading, even in a check.
pub(super) fn read(
    database: &Database,
    queries: &[(Action, String)],
    reading: &mut Reading<'_, '_>,
) -> Result<(), Problem> {
    let texts = Vec::from_iter(queries.iter().map(|(_, query)| query.trim().trim_end_matches(';')));
    let allows_row_security = reading.dialect.allows_row_security;
    let transaction = Transaction { database, queries: &texts, allows_row_security };
    let (link, foreign) = transaction.begin().map_err(|fault| problem("the database", fault))?;
    for ((action, _), query) in queries.iter().zip(texts) {
        let (source, mut is_away) = (format!("the query for {}", action.table()), false);
        reading.take(action, &source, |sink| match copy(&link, &foreign, query, sink) {
            Ok(read) => read,
            Err(fault) => {
                is_away = fault.is_transient;
                Err(problem(&source, fault))
            }
        })?;
        if is_away {
            break;
        }
    }
    Ok(())
}

fn problem(source: &str, fault: Fault) -> Problem {
    Problem { is_transient: fault.is_transient, ..Problem::unreadable(source, fault.message) }
}

/// The transaction in which all queries run.
struct Transaction<'a, 'q> {
    database: &'a Database,
    queries: &'q [&'q str],
    allows_row_security: bool,
}

impl<'a> Transaction<'a, '_> {
    /// Returns once all tables that the plans read are locked, here and on other servers.
    fn begin(&self) -> Result<(Link<'a>, ForeignTables), Fault> {
        let first = self.lock_local_tables(None)?;
        let foreign = ForeignTables::of(&first, self.allows_row_security)?;
        if foreign.is_empty() {
            return Ok((first, foreign));
        }
        let started = Instant::now();
        foreign.lock(&first)?;
        // A reload that queues behind the first connection's locks would hold up the second, and nobody would go on.
        let second = self.lock_local_tables(Some(stretched(HANDOVER) + 2 * started.elapsed()))?;
        foreign.lock(&second)?;
        second.execute("SET LOCAL statement_timeout TO DEFAULT")?;
        Ok((second, foreign))
    }

    fn lock_local_tables(&self, patience: Option<Duration>) -> Result<Link<'a>, Fault> {
        let (mut link, mut tries) = (Link::open(self.database)?, 1);
        let patience = patience.map(|limit| limit.as_millis().to_string());
        let session = self.database.session.iter().map(|(key, value)| (*key, value.as_str()));
        // A query then fails if a policy applies to it, and does not just lack rows.
        let row_security = (!self.allows_row_security).then_some(("row_security", "off"));
        let timeout = patience.as_deref().map(|limit| ("statement_timeout", limit));
        let settings = Vec::from_iter(session.chain(SPELLING).chain(row_security).chain(timeout));
        loop {
            link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")?;
            for (key, value) in &settings {
                link.wait(link.client.execute("SELECT set_config($1, $2, true)", &[key, value]))?;
            }
            link.backend =
                Some(link.wait(link.client.query_one("SELECT pg_backend_pid()", &[]))?.try_get(0)?);
            for query in self.queries {
                // Planning locks the tables, behind views too, and needs no right beyond the query's own. A wrong query
                // is reported in its turn.
                let planned = in_savepoint(&link, || {
                    link.wait(link.client.execute(&format!("EXPLAIN ({query}\n)"), &[]))
                });
                planned.err().filter(|fault| fault.is_transient).map_or(Ok(()), Err)?;
            }
            match check_tables(&link) {
                Err(_) if tries < MAX_BEGINNINGS => tries += 1,
                verdict => return verdict.map(|()| link),
            }
            link.execute("ROLLBACK")?;
        }
    }
}

/// The transaction outlasts a failure of `work`, since a check goes on to the next query. Otherwise it keeps its locks.
fn in_savepoint<T>(link: &Link<'_>, work: impl FnOnce() -> Result<T, Fault>) -> Result<T, Fault> {
    link.execute("SAVEPOINT sound")?;
    match work() {
        Ok(done) => link.execute("RELEASE sound").map(|()| done),
        Err(fault) if fault.is_transient => Err(fault),
        Err(fault) => link.execute("ROLLBACK TO sound").and(Err(fault)),
    }
}

fn check_tables(link: &Link<'_>) -> Result<(), Fault> {
    const RIGHTS: &str =
        "SELECT has_table_privilege('pg_proc', 'SELECT'), has_table_privilege('pg_depend', 'SELECT')";
    let may_read = link.wait(link.client.query_one(RIGHTS, &[]))?;
    let functions = match (may_read.try_get(0)?, may_read.try_get(1)?) {
        (true, _) => FUNCTIONS,
        (false, true) => TIES_OF_FUNCTIONS,
        (false, false) => "",
    };
    let query = REPLACED.replace("{functions}", functions);
    let replaced = link.wait(link.client.query(&query, &[]))?;
    let Some(row) = replaced.first() else { return Ok(()) };
    let table: &str = row.try_get(0)?;
    Err(Fault::transient(format!("{table} was reloaded meanwhile; run the command again")))
}

/// The database spells its own dates in ISO's way, which a format that is meant for texts must not read otherwise.
fn check_date_formats(link: &Link<'_>, query: &str, dialect: &Dialect) -> Result<(), Fault> {
    if !times::misreads_iso(dialect) {
        return Ok(());
    }
    let statement = link.wait(link.client.prepare(query))?;
    let mut columns = statement.columns().iter();
    let Some(date) = columns.find(|it| [Type::DATE, Type::TIMESTAMP, Type::TIMESTAMPTZ].contains(it.type_()))
    else {
        return Ok(());
    };
    let message = format!(
        "--date-format would misread the column {}; convert texts with to_date in the query",
        date.name()
    );
    Err(Fault { message, is_transient: false })
}

/// The inner error is one of the rows, and the outer one of the database.
fn copy(
    link: &Link<'_>,
    foreign: &ForeignTables,
    query: &str,
    sink: &mut Sink<'_, '_, '_>,
) -> Result<Result<(), Problem>, Fault> {
    let dialect = Dialect {
        delimiter: Some(b','),
        keeps_empty_rows: Some(true),
        escapes: Some(Escapes::Nowhere),
        has_quoting: Some(true),
        quotes_marks: Some(true),
        ..sink.dialect().clone()
    };
    let read = in_savepoint(link, || {
        check_date_formats(link, query, &dialect)?;
        let statement = format!("COPY ({query}\n) TO STDOUT WITH (FORMAT csv, HEADER)");
        let stream = Some(Box::pin(link.wait(link.client.copy_out(&statement))?));
        let mut rows = Rows { link, stream, unread: Bytes::new(), fault: None };
        let read = csv::read(&mut rows, &dialect, sink);
        rows.fault.map_or(Ok(read), Err)
    })?;
    // A function may have read tables that no plan shows.
    check_tables(link).and_then(|()| foreign.check_no_other(link)).map(|()| read)
}

struct Rows<'a> {
    link: &'a Link<'a>,
    /// Until its end. The driver fails if it is asked for more after that.
    stream: Option<Pin<Box<CopyOutStream>>>,
    unread: Bytes,
    fault: Option<Fault>,
}

impl Read for Rows<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(stream) = self.stream.as_mut().filter(|_| self.unread.is_empty()) {
            match self.link.wait(stream.try_next()) {
                Ok(Some(bytes)) => self.unread = bytes,
                Ok(None) => self.stream = None,
                Err(fault) => return Err(io::Error::other(self.fault.insert(fault).message.clone())),
            }
        }
        (&mut self.unread).reader().read(buffer)
    }
}
