# C584. In the catalog, `oid` could be the number of a row

**How it showed.** `SELECT (SELECT COUNT(*) FROM pg_attribute WHERE attrelid = oid) FROM pg_class` counted no columns. `SELECT oid FROM pg_tables`, which PostgreSQL rejects, gave 1, 2, 3.

**Cause.** In a table that has no such column, SQLite takes `oid` for its `ROWID`.

**Fix.** Those tables have none (`proxy/src/catalog/tables.sql`).

**Test.** `an_oid_is_not_the_number_of_a_row` in `trefoil/tests/postgres.rs`, against PostgreSQL.
