# W153. A full join of cells left out a row that was large on one side

**How it showed.** With suppression, the counts of two cohorts by sex, in a `FULL JOIN ... USING (sex)`, had no row for the men if one cohort had a few. A `LEFT JOIN` kept it.

**Cause.** The row rested on both sides.

**Fix.** If each row matches once at most, it is there for either side alone. So it rests on the larger, and so does the key that `USING` or `COALESCE` makes of the two.
Each side's own columns rest on that side, as before.

**Test.** `a_full_join_of_cells_keeps_a_row_that_is_large_on_either_side` in `judge/tests/policy/approved.rs`.

**Cost.** None.
