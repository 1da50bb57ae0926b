# W370. Under a study, a small subquery, or a few matches, took every row

**How it showed.** With suppression, the answer had no rows, with exit 0, after `DISTINCT ON` over an outer join with few matches, or `NOT EXISTS` of a few. So it was if a small scalar subquery was a key of
`DISTINCT`, or in an outer join's condition, or filtered just one input of a union.

**Cause.** No support travels with such values in rows, so every row of the answer rested on a count of all their patients.

**Fix.** Where that count would take the rows, it fails the query, as a table's filter does since [W240](W240-a-filter-emptied-the-answer.md) (`with_overall_supports` in `policy/src/subqueries.rs`).
It is taken on a copy, so nothing later has a say. Where zeros are hidden, none fails like a few. The one row of an aggregate is masked, as before.

**Test.** `a_few_matches_take_no_large_group_out_of_distinct_rows` and the generator in `judge/tests/policy/large_rows.rs`.

**Cost.** Such a query no longer shows the other inputs of a union. Seven cases in `approved.rs` and `declarations.rs` expected the rows to be missing, and now expect the error.
