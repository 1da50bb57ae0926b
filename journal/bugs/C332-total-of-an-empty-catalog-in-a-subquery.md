# C332. A total of an empty catalog had no row if it stood in a subquery

**How it showed.** `SELECT (SELECT COUNT(e.enumlabel)) FROM pg_enum e` had no row, and has one in PostgreSQL.

**Cause.** An aggregate that reads only an outer query's columns is that query's. C305 did not look into subqueries.

**Fix.** Such a query is answered at once only if each aggregate in its subqueries plainly reads their own tables. Any other is computed, or refused.

**Test.** `a_total_of_an_empty_catalog_may_stand_in_a_subquery` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** In such a subquery, an aggregate of a catalog that the proxy lacks must have its table's name before a column.
