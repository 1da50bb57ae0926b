# C305. A total of an empty catalog had no row

**How it showed.** `SELECT 1 FROM pg_enum HAVING true` had no row, and has one in PostgreSQL. So it was with `GROUP BY ()`, `ROLLUP`, `EVERY`, and a count in `ORDER BY` or beside a subquery.

**Cause.** A query that starts from an empty catalog is answered at once, unless it is a total. That was told by nine names in its columns.

**Fix.** It is told as the check of groups tells it (`proxy/src/catalog/clauses.rs`). Such a query is then computed, or refused.

**Test.** `a_total_of_an_empty_catalog_has_its_row` in `trefoil/tests/postgres.rs`, against PostgreSQL.
