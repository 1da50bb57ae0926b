# W291. An outer join on a small cell left its large row out

**How it showed.** With suppression, `a LEFT JOIN few b ON ... LEFT JOIN c ON c.sex = b.sex`, all of them cells, lost the large rows of `a`: one under a study, and all in self-service.

**Cause.** W243 mended this only for rows. Among cells, whatever a join's condition read decided which rows there are.

**Fix.** If a row can have only one match, the condition bears on the added columns alone. Otherwise a small cell in the condition, in a large row that the join keeps, fails the query,
whether or not that row has a match (`policy/src/joins.rs`).

**Test.** `an_outer_join_on_a_small_cell_leaves_no_large_row_out_silently` in `judge/tests/policy/outer_joins.rs`.

**Cost.** One count over a copy of those cells, for a join that is not on keys.
