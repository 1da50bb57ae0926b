# C702. A hidden total of an empty catalog still lost its row

**How it showed.** `SELECT 1 FROM pg_enum WINDOW w AS (ORDER BY COUNT(*))` had no row. Nor had the totals of [C581](C581-hidden-total-of-an-empty-catalog.md), under a query that tests them with `FORMAT` or joins them to a series.

**Cause.** C581 runs such a query and refuses any row. But SQLite ignores a window that is not used, and those functions compute nothing here, so the row was dropped.

**Fix.** A total in a named window is refused. An aggregate in a subquery belongs to the query whose columns it reads from outside itself (`proxy/src/catalog/clauses.rs`).

**Test.** `a_total_of_an_empty_catalog_is_not_hidden_by_a_window_or_a_subquery` in `trefoil/tests/postgres.rs`, against PostgreSQL.
