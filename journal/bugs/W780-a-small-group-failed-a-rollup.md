# W780. A small group failed a rollup of rows that a subquery had filtered

**How it showed.** Under a study with suppression, `WHERE race IN (SELECT ...) GROUP BY ROLLUP (race)` failed if one race was small. So did a union or a full join of such groups.
Where zeros are hidden, it was answered if that group had nobody, so the error told a few from none.

**Cause.** Since [W400](W400-a-small-subquery-beside-cells.md), the count of a few who filter a group is unknown. A union and an outer join take the least of a row's counts, and unknown is below all others.
So it hid the group's own small count, which alone would have left the row out.

**Fix.** That count is unknown only if the group is large, or can become part of a large one (`support_of_group` in `policy/src/counting.rs`). In a union, a count that is known to be small decides (`smallest` in `policy/src/estimates.rs`).

**Test.** `a_small_group_that_a_few_have_picked_is_left_out_of_a_rollup` in `judge/tests/policy/large_rows.rs`.

**Cost.** A few comparisons for each group. The plans of such queries change, and those of unions of cells whose counts can be unknown.
