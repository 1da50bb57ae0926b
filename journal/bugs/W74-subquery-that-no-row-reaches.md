# W74 (open): a subquery that no row reaches raises its error

**How it shows.** `SELECT (SELECT SUM(100 / x) FROM a) FROM b WHERE ...` fails with "division by zero" though no row of `b` is left. PostgreSQL runs such a subquery when a row first needs it.
The result is an error, never another answer.

**Cause.** A subquery that reads no outer column is computed once, beside the query.

**Tried.** W73 mends this under a `CASE` or a `COALESCE`, by a semi-join with the enclosing rows. It was not extended to all subqueries: every share of a total would read its query twice,
and in a `WHERE` the rows that reach a subquery depend on the order in which PostgreSQL's plan tests the terms.

The other errors that `judge random --class failing` shows, as far as they were read, come from a condition on one table or from a grouped subquery. There PostgreSQL itself fails or not by its plan:
see `postgresqls_plan_decides_whether_a_row_without_a_match_raises_its_error`.

**Test.** `known_issue_a_subquery_that_no_row_reaches_raises_its_error`, in `judge/tests/planner.rs`.
