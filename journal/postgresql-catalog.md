# Answering PostgreSQL clients' questions about the catalog

**Problem.** Before a client runs a query of the researcher's, it runs its own. `psql` lists tables with joins of
`pg_class`, regular expressions and casts to `regclass`; SQLAlchemy and JDBC do the like, each in its own words. None of that
may go to the parties.

**Options.**

1. Recognise each client's statements, and reply with fixed tables. Not built: it breaks with every client release.
2. Run them in DataFusion's executor. Not built: we link only its planner, which is already most of the build.
3. Fill a few catalog tables in an in-memory SQLite, which the store links anyway, and translate the syntax tree.

**Choice.** The third. The translation drops casts and collations, and respells `~` and `= ANY (ARRAY[...])`. That is sound
for names and object numbers, and would not be for data. So a query goes this way only if it reads a catalog table, or calls
a catalog function and reads nothing; even `SELECT 1` goes to the parties, and has PostgreSQL's arithmetic.

The most exotic statements of `\d` ask about policies, statistics and publications, which Trefoil does not have. A query
that starts from such a table has no rows, and is not translated at all.

`psql` and psycopg worked at the first try. SQLAlchemy did not: on connecting it asks `to_regtype('hstore')`.

**Later.** SQLAlchemy's reflection of columns looked out of reach, for its JSON functions and arrays. But those are only applied to
identity columns, domains and enums, of which there are none. It took five empty tables, a few functions, and the rule above
extended to subqueries and inner joins. R's DBI and JDBC's `getColumns` then needed nothing more.

The catalog is now built for each question, since views are in it. A lasting view is kept on the researcher's machine and not at
the parties: there it would need agreement among three catalogs, and the text in the audit log would no longer say all that was asked.

## An interpreter in place of SQLite

**Problem.** SQLite has no types and other scopes, so each difference became a check beside the translation: 2,500 lines, which typed columns by their
names alone. They refused the first statements of asyncpg (a recursive query with arrays), ADBC (`regproc`, and an alias with another type than the column of its name),
ibis, ODBC, and JDBC's `getTypeInfo`.

**Options.** Recognising those statements breaks with each release of a driver. Giving the checks true scopes and types means writing a binder, and a binder
that makes closures needs no SQLite. The planner's own binder has no arrays, recursion or OIDs, and should not gain them for this.

**Choice.** `proxy/src/catalog` binds a query with PostgreSQL's scopes, casts and overloads, and runs it by nested loops, within five million steps. Each catalog has all its columns,
as PostgreSQL 15 lists them, so no name can resolve otherwise than there. All earlier tests against PostgreSQL pass unchanged. The translator's last commit is e31de846.
