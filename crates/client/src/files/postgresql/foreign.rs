//! Foreign tables, which no lock or catalog of the queries' own server protects from a reload.
//!
//! `postgres_fdw` reads each server in one transaction, whose snapshot is taken at the first read. A table that is truncated
//! after that, and before its own first read, looks empty. So one connection first reads a row of every foreign table,
//! which locks it at its server. A second does the same while the first still holds its locks, and then runs the queries.
//! Its snapshots are younger than those locks, and from then on some connection always holds them.

use super::link::{Fault, Link};

/// The foreign tables that this transaction has planned or read, each with whether `postgres_fdw` serves it, and
/// whether its server is told to apply no policy.
const IN_USE: &str =
    "SELECT DISTINCT ftrelid::regclass::text, fdwhandler::regproc::text LIKE '%postgres_fdw_handler',
        EXISTS (SELECT FROM unnest(srvoptions) o WHERE o ~ '^options=.*row_security=off')
    FROM pg_locks JOIN pg_foreign_table ON ftrelid = relation JOIN pg_foreign_server s ON s.oid = ftserver
        JOIN pg_foreign_data_wrapper w ON w.oid = srvfdw
    WHERE pid = pg_backend_pid() AND locktype = 'relation' ORDER BY 1";

/// Their names, as SQL spells them.
pub(super) struct ForeignTables {
    names: Vec<String>,
    allows_row_security: bool,
}

impl ForeignTables {
    /// Those that the transaction has used so far. Fails if one cannot be locked, or a policy may hide its rows. No
    /// setting of this session reaches its server.
    pub(super) fn of(link: &Link<'_>, allows_row_security: bool) -> Result<Self, Fault> {
        let rows = link.wait(link.client.query(IN_USE, &[]))?;
        let names = rows.iter().map(|row| match (row.try_get::<_, String>(0)?, row.try_get(1)?) {
            (name, true) if allows_row_security || row.try_get(2)? => Ok(name),
            (name, true) => Err(Fault {
                message: format!(
                    "row-level security may hide rows of the foreign table {name} unnoticed; have ALTER SERVER add the \
                     option `options '-c row_security=off'` to its server, or give --enable-row-security"
                ),
                is_transient: false,
            }),
            (name, false) => Err(unlocked(&name, "only postgres_fdw can lock a table at its server")),
        });
        Ok(Self { names: names.collect::<Result<_, _>>()?, allows_row_security })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    pub(super) fn lock(&self, link: &Link<'_>) -> Result<(), Fault> {
        self.names.iter().try_for_each(|name| match link.execute(&format!("SELECT FROM {name} LIMIT 1")) {
            Err(fault) if !fault.is_transient => Err(unlocked(name, &fault.message)),
            locked => locked,
        })
    }

    /// Fails if a query has read another foreign table, which no plan has shown.
    pub(super) fn check_no_other(&self, link: &Link<'_>) -> Result<(), Fault> {
        let other = Self::of(link, self.allows_row_security)?
            .names
            .into_iter()
            .find(|name| !self.names.contains(name));
        other.map_or(Ok(()), |name| Err(unlocked(&name, "only a function reads it")))
    }
}

fn unlocked(table: &str, why: &str) -> Fault {
    let message = format!(
        "a reload of the foreign table {table} would go unnoticed ({why}); read its own database, or copy it into a \
         local table first"
    );
    Fault { message, is_transient: false }
}
