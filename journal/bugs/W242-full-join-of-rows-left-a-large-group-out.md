# W242. Under a study, a full join of rows left a large group out

**How it showed.** `patients p FULL JOIN few v ON v.sex = p.sex GROUP BY p.sex` had no row for the men.

**Cause.** W143 mended only the left join. Here the patients of both sides were taken to decide which rows there are.

**Fix.** A row is there for either side, and a group has the greater of their counts. Each side bears on its own columns, and on how often a row is there; neither bears on a key that `USING` merges (`policy/src/rows.rs`).

**Test.** `a_full_join_of_rows_keeps_a_group_that_is_large_on_either_side` in `judge/tests/policy/outer_joins.rs`, and the `JOINING_STEPS` of `generated.rs`.

**Cost.** Two more counts of patients for such a join. A window or a grouping over it can end in "cannot tell".
