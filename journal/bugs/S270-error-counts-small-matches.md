# S270 (open). Under a study, an error tells how many small matches a row has

**How it shows.** With suppression, number the rows of `cells LEFT JOIN (one patient's groups)`, and keep those with `r > k`. The query fails with "cannot tell" if that patient has more than `k` groups, and otherwise gives no rows.
That is one bit for each query. docs/policy.md lists errors among what a researcher learns from, but before [W290](W290-matches-under-a-limit-or-a-window.md) both gave no rows.

**Cause.** W290 fails a query for any small row that reaches the answer, so a later filter decides whether it fails.

**Not built.** To fail at the join, whatever follows, would still tell no match from a few. To undo W290 would leave large rows out silently, which is worse.

**Test.** `known_issue_an_error_tells_how_many_small_matches_a_row_has` in `judge/tests/policy/outer_joins.rs`.
