# W73: a `CASE` did not guard a subquery that reads no outer column

**How it showed.** `CASE WHEN (SELECT MIN(x) ...) > 0 THEN (SELECT 100 / MIN(x) ...) END` failed with "division by zero". PostgreSQL answers, with any plan.

**Cause.** The guard was given only to the operators of a correlated subquery.

**Fix.** An operator that can fail gets its rows only if some enclosing row takes the branch. Likewise in `COALESCE`.

**Test.** `a_row_that_the_query_does_not_take_raises_no_error`, in `judge/tests/planner.rs`.

**Cost.** The enclosing rows are read once more for each such operator.
