# W400 (partly open). A small subquery beside cells takes every row

**How it showed.** With suppression, in self-service and under a study, count by sex with `HAVING COUNT(*) > (SELECT COUNT(*) FROM patients WHERE one)`. Both large rows were missing, and there was no error.
So they were if such a subquery was in their `ORDER BY`, or if they were cross-joined to an inner `LIMIT 1` whose order reads a small cell. No number was wrong, and nothing small was shown.

**Cause.** W370 fails the query where a small subquery is joined to rows. One that is joined to cells is a small cell of each row, and leaves out every row whose presence it decides. W373 exempts `LIMIT 1`.

**Fix.** A join of cells notes the supports of a side that has at most one row. Once they decide the presence or the place of rows, the query fails unless that side has a row in which they are large (`check_shared` in `policy/src/subqueries.rs`).
That is computed on a copy of the side alone, and no row fails like a small one. So the error tells only whether the subquery would show anything if it were asked by itself.

**Test.** `a_small_subquery_beside_cells_fails_the_query` and `whatever_the_value_of_that_subquery_is` in `judge/tests/policy/large_rows.rs`.

**Cost.** The subquery is computed once more, so plans change. Such a query also fails if the subquery really has no row, or if it stands inside a value that was only masked before.

**What is open.** Where zeros are hidden, `NOT IN` or `EXCEPT` of a few patients' groups still takes every row under a study: there each row has a support of its own.
And a union or a grouping gives supports new names, so a small subquery is not followed through one to a later order or filter. No fix has been tried for these.
[The policy](../../docs/policy.md#small-cells) says that the query fails. The test is `known_issue_a_few_groups_beside_cells_empty_the_answer`.
