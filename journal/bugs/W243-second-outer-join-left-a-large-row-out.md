# W243. Under a study, a second outer join left a large row out

**How it showed.** After a `LEFT JOIN` that a few patients matched, another `LEFT JOIN` or a subquery on their columns lost the groups that had them.

**Cause.** Whoever bore on a join's condition was taken to decide which rows there are, even if the join keeps every row.

**Fix.** They bear on the columns that the join adds, and on how often a row is there.

**Test.** `a_later_outer_join_on_a_few_patients_values_leaves_no_large_row_out` in `judge/tests/policy/outer_joins.rs`, and the `JOINING_STEPS` of `generated.rs`.

**Cost.** None.
