# C581. A total of an empty catalog could still lose its row

**How it showed.** `SELECT ROW_NUMBER() OVER w FROM pg_enum WINDOW w AS (ORDER BY COUNT(*))` had no row, and has one in PostgreSQL. So it was with an aggregate of a nested subquery, or of an outer `oid`.

**Cause.** C305 and C332 tell a total by its look, and a query that seemed to be none was not run.

**Fix.** It is run, now that it is translated ([C303](C303-proxy-answered-what-postgresql-rejects.md)). If it has a row after all, it is refused.

**Test.** `a_hidden_total_of_an_empty_catalog_does_not_lose_its_row` in `trefoil/tests/postgres.rs`, against PostgreSQL.
