# W14 (open in part): errors from rows that the query did not take

**How it showed.** A subquery failed on a patient whom the outer `WHERE` excluded, a join's `SUM(a / b)` on a row without a match, and a window's `ORDER BY` in spite of its guard.

**Cause.** Scans and sorts compute a value on all rows of its table, and join afterwards. So did the rules that turn a subquery into a `GROUP BY`, or lift its conditions.

**Fix.** One rule, in each of the places that choose where a value is computed: what can fail meets only the rows that the query takes.

- Scans: such a value becomes a column that first asks whether its row is in any combination (`timeline/logical/failures.rs`), so no rule has to know.
- The normal form computes it no earlier than it is read (`normalize/late_errors.rs`), also for `LAG` and `FIRST_VALUE`. A subquery that can fail is not grouped first, nor are its
  conditions lifted, and a `CASE` around it guards it.
- Sorts: a condition's terms are tried in turn, one that can fail waits for the pairs, and an aggregate waits for the last join.  A condition on one table is still tried before a join, as PostgreSQL does.

Nothing fails below terms that contradict each other, as `v = 1 AND v = 2` do. A divisor under `NULLIF(x, 0)` or `CASE WHEN x > 0` cannot fail, and is planned as before.

PostgreSQL also leaves one side of a join unread if the other is empty. So each operator that can fail, and each side that a condition can fail on, gets its rows only if the other side has one
(`sql/src/decorrelate/unreached.rs`). The guard counts a copy of as much of that side as cannot fail and has no open ties. No answer changes, since the join is empty whenever a guard closes.
Where a condition on a quotient empties that side, the copy has its divisors under `NULLIF`, and also counts the rows in which one is zero (`decorrelate/witnesses.rs`). So it cannot fail, and two sides cannot hide each other's errors.

**Test.** `a_row_that_the_query_does_not_take_raises_no_error`, `a_side_of_a_join_raises_no_error_if_the_other_is_empty` and `nor_if_a_condition_on_a_quotient_empties_it`, in `judge/tests/planner.rs`.

**Cost.** A value that can fail takes one more scan or semi-join. A subquery with such a value under its own `GROUP BY` or `ORDER BY` may sort, and list pairs.
Beside such a value, the other side of a join is computed once more, to count it, and again for each of its operators that has a divisor. Where PostgreSQL's plan happens to read the failing side first, it has an error and Trefoil the answer.

**Still open.** Of 2,000 queries of `judge random --class failing --seed 27010800`, 12 failed where PostgreSQL answers. The guards mend 9 of those. The error is still raised

- by a condition on one table, or a grouped subquery, on a row that then finds no match (seed 7700927). PostgreSQL does the same under a hash join, and not under a merge join that stops early
  (`postgresqls_plan_decides_whether_a_row_without_a_match_raises_its_error`). A guard by the join's key would only swap which of the two plans we differ from;
- by the first of two conditions that can both fail, on a row that the second drops (seed 373100158). PostgreSQL orders them by their costs, and tries equalities late;
- by a row after those that an `EXISTS` or a `LIMIT` needs (seed 7700714). PostgreSQL stops early or not by the order of the rows on its disk, which no other system can know;
- if the other side is emptied only by something that can fail otherwise than by a plain divisor: a root, a logarithm, a cast, a divisor that has a divisor, or a quotient in the condition of a join.
  The first four would each need a form that the planners know to be safe, as they know `NULLIF`. The zeros of the last would have to be sought among all pairs;
- if the guards would read over 48 tables, or the error is inside a CTE that is too large to copy. Guards without a bound made queries too long ([W270](W270-guards-broke-queries.md));
- in self-service, which takes the guards out, as [W74](W74-subquery-that-no-row-reaches.md) explains.

`known_issue_a_join_whose_sides_can_both_fail_reads_both` shows it.
