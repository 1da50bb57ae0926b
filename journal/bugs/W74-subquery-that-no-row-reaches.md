# W74 (open in part): a subquery that no row reaches raises its error

**How it showed.** `SELECT (SELECT SUM(100 / x) FROM a) FROM b WHERE ...` failed with "division by zero" though no row of `b` was left. PostgreSQL runs such a subquery when a row first needs it.
The result is an error, never another answer.

**Cause.** A subquery that reads no outer column is computed once, beside the query.

**Fix.** As W73 did under a `CASE`, an operator that can fail gets its rows only if some row of the enclosing `SELECT` reaches it: one that passes its joins and its `WHERE`, the terms before it in
an `AND` or an `OR`, and an aggregate's `FILTER`. The planner also moved a condition that can fail below that guard, and no longer does.
All but the guards of branches are now added to the normal form, by the rule for any join ([W14](W14-errors-from-rows-that-are-not-taken.md)). Conditions have moved inward by then, so that covers rows that are dropped
later: by a join, by a condition on a quotient, by `LIMIT 0`, or by a `WHERE` beyond a grouping, a window or a union. It also reaches into a correlated subquery. A formula of totals, as in `(SELECT 100 / MIN(x) ...)`, keeps its row, and its totals get no rows.

**Test.** `a_subquery_that_no_row_reaches_raises_no_error` and the two `nor_does_a_subquery_` tests, in `judge/tests/planner.rs`; `no_row_decides_whether_a_subquery_fails`, in `judge/tests/policy/self_service.rs`.

**Cost.** The enclosing rows are counted once more for each operator of such a subquery that can fail. For `charge > (SELECT SUM(charge) / SUM(length_of_stay) ...)` that is 7 gates a row in 1,082.
Under an `OR` or a `FILTER`, as under a `CASE`, a quotient of totals can make a scan into a join (see below).

**Still open.** The error can still be raised, though PostgreSQL answers,

- if the rows are dropped only by a condition that can fail otherwise than by a plain divisor (see W14), or that cannot move below the subquery, or for want of a match in a table that has other rows. A guard would then make a scan into a join of pairs, raise errors of its own, or double
  the query with each subquery. For the same reasons an `AND`, an `OR` or a `FILTER` guards nothing if it can fail itself, or its own rows can ([W270](W270-guards-broke-queries.md));
- if what fails is a formula of its totals that could fail without rows too, as `(SELECT 100 / COUNT(*) ...)` does, and no `CASE`, `COALESCE`, `AND`, `OR` or `FILTER` stands before it. With a guard on the total's own row, a count of
  `charge > (SELECT SUM(charge) / COUNT(*) ...)` was no longer a scan, and cost 14,626 gates a row for 1,059;
- in self-service, which takes the guards out of a subquery that reads no outer column. One patient's row would otherwise decide between an error and an answer.
  In a correlated subquery of cells a small cell can still decide that, as it can in any computing with cells (docs/policy.md, "What it does not stop").

For `IN` and `EXISTS` as terms of a `WHERE`, and for the order of its terms, PostgreSQL itself fails or not by its plan. So it does for a condition on one table or a grouped subquery:
see `postgresqls_plan_decides_whether_a_row_without_a_match_raises_its_error`.

**Test of the rest.** `known_issue_a_condition_that_can_fail_guards_no_subquery`, in `judge/tests/planner.rs`.
