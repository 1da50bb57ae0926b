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

## More clients

ADBC, polars, asyncpg, ibis, ODBC and half of JDBC's metadata failed at their first call. We ran each against a real PostgreSQL that logged
its statements. Nearly all that was missing was arrays, a dozen columns, and `COPY`. An array is now held as PostgreSQL's text of it, with five
functions on it, and no statement is recognised by its words.

**The types of parameters.** asyncpg asks what type `$1` has before it sends a value. The binder takes no parameters, so the choices were to teach
it inference, to guess from the column beside the parameter, or to try `CAST(NULL AS type)` for six types and take the first that binds. We chose
the last, since it cannot disagree with the binder. The inferred type says only how to read the bytes: the value then goes in as an untyped literal,
so `person / $1` is still a division of integers, although `$1` was described as `numeric`. A date is described as a `timestamp`, since a
driver that is told `date` silently drops a time of day.

Not tried: DuckDB's `postgres` extension. ibis 12 needs `sqlglot` below 28, with PostgreSQL itself too.
