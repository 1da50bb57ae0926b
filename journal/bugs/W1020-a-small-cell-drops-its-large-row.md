# W1020. With suppression, a small cell dropped its own large row

**How it showed.** `SELECT ward, COUNT(*) AS n, COUNT(*) FILTER (WHERE died) AS deaths ... ORDER BY n DESC, deaths DESC` gave one row of three, with exit 0 and "0 cells are masked".
The other two had 60 and 40 patients. `HAVING`, a join's condition, `IN`, `UNION` and an inner `LIMIT` did the same.

**Cause.** Whatever decided a row's presence or place was added to the supports of the row. Only other patients' cells failed the query.

**Fix.** Any small cell that would decide the presence of a large row fails the query. A small sort key is masked where the keys before it settle the row's place, and fails the query elsewhere.
`HAVING n >= 11` on a count of patients decides nothing that a mask would not tell, and passes.

**Test.** `a_small_sort_key_is_masked_where_it_decides_no_place` and `a_large_row_does_not_go_with_a_small_cell_of_its_own` in `judge/tests/policy/large_rows.rs`.
