# W290. Under a study, a few matches of an outer join left a large row out below a limit or a window

**How it showed.** With suppression, `patients LEFT JOIN few ... LIMIT 999`, grouped by sex, had no row for the men. Nor had a `LEFT JOIN` of cells, if it was ranked or had an inner `LIMIT`.

**Cause.** Matches decide how often a row is there, and so which rows a limit keeps and how they are numbered. The row then rested on them as if they had chosen it.

**Fix.** A few matches fail such a query ([S270](S270-error-counts-small-matches.md) says when). That holds wherever an operator can no longer tell those matches from a row's own patients: in a limit, a window,
or a union or a join below an aggregate (`policy/src/lib.rs`, `rows.rs`).

**Test.** `nor_do_the_few_matches_of_an_outer_join_under_a_limit_or_a_window` in `judge/tests/policy/outer_joins.rs`.

**Cost.** One case of `a_row_that_stays_tells_nothing_of_its_small_matches` gave no rows, and now fails so.
