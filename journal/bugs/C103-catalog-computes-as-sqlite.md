# C103. Queries of the catalog were computed as SQLite would

**How it showed.** `attrelid::regclass::text = 't'` found no column, an unknown `"column"` gave its own name, `LIKE 'a\_b'` found no table,
`current_setting` was always NULL, and `CHAR(n)` was listed as `VARCHAR`. A CTE named `pg_enum` had no rows, whatever it read, and in one named
`pg_days`, `'2020-01-01'::date + 1` was 2021.

**Cause.** C24 converted some constants, and all other casts were still dropped. Any relation whose name began with `pg_` was taken for the catalog's.

**Fix.** Each cast is a function that gives PostgreSQL's value or fails (`proxy/src/catalog/casts.rs`), and other casts, divisions and `AVG` are
refused. NULLs sort, quotes nest and `LIKE` escapes as in PostgreSQL. A CTE is the researcher's own.

**Test.** `a_query_of_the_catalog_gives_postgresqls_values_or_an_error` in `trefoil/tests/postgres.rs`, against PostgreSQL.
