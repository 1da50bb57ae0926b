# W393 (open): a few odd constants are errors where PostgreSQL answers

**How it showed.** Since the checks of [W200](W200-what-postgresql-rejects-was-answered.md). Each is an error, never another answer.

- `CASE WHEN false THEN 2147483647 + 1 END`, or that sum in an unused CTE. A constant is checked where it is typed, before dead branches are dropped.
- `1 / CASE WHEN n > 0 THEN 0 ELSE 0 END`, though no row reaches it. We simplify further than PostgreSQL, and then see `1 / 0`.
- `k + '70000'`, where `USING` has merged a `smallint` with an `integer`. The column stays a `smallint`, so that a query can group by either.
- `a::date`, where `a` is a bare NULL. Such a text is not known to be NULL ([W391](W391-casts-of-a-null-text.md)) once it has passed a union.

**Attempts.** None.

**Test.** `known_issue_some_constants_are_errors_where_postgresql_answers`, in `judge/tests/behaviour.rs`.
