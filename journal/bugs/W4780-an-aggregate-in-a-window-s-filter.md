# W4780. An aggregate in a window's `FILTER` was answered

- **Found by** a model's comparison with PostgreSQL, which rejects it.
- **How it showed.** `SUM(COUNT(*)) FILTER (WHERE COUNT(n) > 0) OVER ()` got the answer that it plainly means.
- **Cause.** DataFusion looks for nested aggregates only within other aggregates.
- **Fix.** The binder rejects an aggregate, `GROUPING` or a window function in any `FILTER`, outside its subqueries.
- **Test.** The last cases of `judge/tests/behaviour/rejected.slt`.
