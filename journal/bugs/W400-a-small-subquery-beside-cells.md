# W400. A few other patients took large rows away

**How it showed.** With suppression, in self-service and under a study, count by sex with `HAVING COUNT(*) > (SELECT COUNT(*) FROM patients WHERE one)`. Both large rows were missing, and there was no error.
So they were after `IN`, `EXISTS` or a correlated subquery of a few; after any `NOT IN` or `EXCEPT` where zeros are hidden; and if a filter, an order or a grouping read a small value from an outer join or a subquery, also through a union.
In self-service, `ORDER BY COUNT(*)` lost the one large group if the others had few patients together. No number was wrong, and nothing small was shown.

**Cause.** A row was left out if any support that decided its presence or its place was small, whomever that support counted.

**Fix.** Only a row's own patients may leave it out.

- Cells note which supports are their own. Any other is checked just before it decides anything, and fails the query if it is small in a large row (`check_deciding` in `policy/src/cells.rs`).
  The check is on a copy, before the step, so the error tells what masks would, and not whether the row passes.
- Among rows, those whose values filter a large group fail the query if they are few (`let_pick` in `policy/src/borrowed.rs`), as those who pick its first rows do since W371. Where zeros are hidden,
  it fails if 11 patients' rows have few matches or none, whether or not they pass.
- A subquery of at most one row fails like a small one if it has none (`check_shared` in `policy/src/subqueries.rs`).

**What is left out, as [the policy](../../docs/policy.md#small-cells) has always said.** A row whose own small cell is in `HAVING` or `ORDER BY`; a row whose key is a few patients' value;
a row of an inner join, of cells or of two tables' rows, whose group is small on either side; and small matches of an outer join.

**Test.** In `judge/tests/policy/large_rows.rs`: the generator `others_take_no_row`, of whose answers 10 of 42, 17 of 41 and 6 of 13 lacked rows before, on its first 48 seeds; `a_few_groups_beside_cells_fail_the_query_as_none_do`;
`in_self_service_small_other_groups_do_not_take_the_large_one`; `a_small_subquery_beside_cells_fails_the_query`; and `whatever_the_value_of_that_subquery_is`.

Two older cases, in `guards.rs` and `large_rows.rs`, expected a large row to be missing, and now expect the error. The generator in `generated.rs` let such rows be missing too, and limits the errors.
It no longer counts one where PostgreSQL finds 1 to 10 patients behind a subquery that filters a group. That spares one of the errors that it counted before, so its limit is one lower.

**Cost.** Those errors. Where zeros are hidden, `IN` and a correlated subquery in a condition fail if they drop a large row, even rightly, unless the subquery is a page of large rows in self-service.
A filter on a small value fails even if it would have dropped the row. A subquery that really has no row fails too. After a union, a row's own small cell can fail the query in self-service, where it left the row out.
Plans with suppression change. No query of the analysts' 30 costs more under a study; in self-service `top_inpatient_groups` has 17% more gates.
