# S270. Under a study, an error told how many small matches a row has

**How it showed.** With suppression, number the rows of `cells LEFT JOIN (one patient's groups)`, and keep those with `r > k`. The query failed with "cannot tell" if that patient had more than `k` groups, and otherwise gave no rows.
The same went for a join of rows below a `LIMIT`. And where zeros are hidden, no match gave an answer and a few an error.

**Cause.** [W290](W290-matches-under-a-limit-or-a-window.md) failed a query for any small row that reached the answer, so a later filter decided whether it failed.

**Fix.** The join itself is checked, on a copy, and nothing after it has a say. Among cells, the query fails if a large row has only small matches (`check_matches` in `policy/src/joins.rs`). Among rows, it fails if
those who repeat rows are few, up to the end of the page (`check_page` in `rows.rs`). So the error tells none from a few, as a zero does. Where zeros are hidden, none fails like a few.

**Not built.** To mask the row's number would give no rows for `r > 1`, as before W290. But `r = 1` would then leave the large row out again.

**Test.** `a_row_that_stays_tells_nothing_of_its_small_matches`, which asks that six values of `k` fail alike, and `where_zeros_are_hidden_no_match_fails_a_query_as_a_few_do`, in `judge/tests/policy/outer_joins.rs`.

**Cost.** One more sort of the joined cells, or one more count of the page. The query fails even if a later filter drops that row. But a cell that really is small no longer fails it.

**The other "cannot tell".** That of an estimate, and of [W246](W246-small-join-in-a-union-of-five.md), is still raised only by rows that reach the answer. It tells nothing new: without suppression, the same query is withheld
just if such a row reaches the answer, and always was.
