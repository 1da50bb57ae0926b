# W241. In an outer join of cells, small matches took a large row away

**How it showed.** With suppression, a large or a constant row was missing if it could match several cells and all its matches were small: in a `LEFT JOIN`, in a `FULL JOIN` of three cohorts, or in one with `VALUES`.
In self-service, the row that was missing from a list of areas was one patient's. Under a study, a later `GROUP BY` lost the group too.

**Cause.** W153 let a row rest on either side only if both were known to match once, and both had patients.

**Fix.** A row that the join keeps in any case needs only its own side's patients, once: with its largest match. Its other rows need both sides'. Where a study counts such rows, the matches
bear on the aggregates, and not on whether a group is there (`policy/src/joins.rs`).

**Test.** `an_outer_join_of_cells_keeps_a_large_row_once_however_many_small_ones_match_it` in `judge/tests/policy/outer_joins.rs`, `a_row_that_stays_tells_nothing_of_its_small_matches` beside it, and the `ENDINGS` of `generated.rs`.

**Cost.** With suppression, one more sort of the joined cells for each side that can match several.
