# W400 (open). A small subquery beside cells takes every row

**How it shows.** With suppression, in self-service and under a study, count by sex with `HAVING COUNT(*) > (SELECT COUNT(*) FROM patients WHERE one)`. Both large rows are missing, and there is no error.
So they are if such a subquery is in their `ORDER BY`, or if they are cross-joined to an inner `LIMIT 1` whose order reads a small cell. Where zeros are hidden, `NOT IN` or `EXCEPT` of a few patients' groups does the same under a study.
[The policy](../../docs/policy.md#small-cells) says that a query fails if a small subquery would take every row. No number is wrong, and nothing small is shown.

**Likely cause.** W370 fails the query where a small subquery is joined to rows. One that is joined to cells is a small cell of each row, and leaves out every row whose presence it decides. W373 exempts `LIMIT 1`.

**What is open.** No fix has been tried. The query should fail when one support that all rows share decides their presence or their place.

**Test.** `known_issue_a_small_subquery_beside_cells_empties_the_answer` in `judge/tests/policy/large_rows.rs`.
