# W14: errors from rows that the query did not take

**How it showed.** A subquery failed on a patient whom the outer `WHERE` excluded, a join's `SUM(a / b)` on a row without a match, and a window's `ORDER BY` in spite of its guard.

**Cause.** Scans and sorts compute a value on all rows of its table, and join afterwards. So did the rules that turn a subquery into a `GROUP BY`, or lift its conditions.

**Fix.** One rule, in each of the places that choose where a value is computed: what can fail meets only the rows that the query takes.

- Scans: such a value becomes a column that first asks whether its row is in any combination (`timeline/logical/failures.rs`), so no rule has to know.
- The normal form computes it no earlier than it is read (`normalize/late_errors.rs`), also for `LAG` and `FIRST_VALUE`. A subquery that can fail is not grouped first, nor are its
  conditions lifted, and a `CASE` around it guards it.
- Sorts: a condition's terms are tried in turn, one that can fail waits for the pairs, and an aggregate waits for the last join.  A condition on one table is still tried before a join, as PostgreSQL does.

A divisor under `NULLIF(x, 0)` or `CASE WHEN x > 0` cannot fail, and is planned as before.

**Test.** `a_row_that_the_query_does_not_take_raises_no_error` in `judge/tests/planner.rs`. In `judge random --class failing`, about one query in 120 still fails where PostgreSQL answers.
In those that were read, a condition on one table, or a grouped subquery, meets a zero, and PostgreSQL's plan happens never to read that row: another side of the join is empty, say.

**Cost.** A value that can fail takes one more scan or semi-join. A subquery with such a value under its own `GROUP BY` or `ORDER BY` may sort, and list pairs.

**Still open.** Of 1,000 queries from the seed 27010800, 6 fail where PostgreSQL answers. In each, shrunk, one side of a join or an `EXCEPT` is empty, and PostgreSQL never reads the other.
One has a condition on a single table. In five the error comes from inside a grouped subquery or a set operation, which moving a condition cannot mend. `known_issue_a_grouped_side_of_an_empty_join_raises_its_error` shows it.
