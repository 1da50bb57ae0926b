# S302. The masks of a window, or a rank, showed one patient's value

**How it showed.** In self-service, unite a list with one patient's group, and partition a window by the key: it was masked at just that patient's. Under a study that hides zeros, a rank skipped a place there.
Before [W240](W240-a-filter-emptied-the-answer.md), that patient could not be picked by a table's filter.

**Cause.** A window rested on the rows of its own partition, and under a study a rank on none.

**Fix.** If a union or a join has put the rows together, or the partition is by a cell, a window rests on the smallest of all its rows. A study that hides zeros does the same after a union or a join (`policy/src/cells.rs`).
A filter that picks few, or none, for such groups fails the query, as it emptied the answer before W240. So it does below an inner `LIMIT` (`policy/src/complements.rs`).

**Test.** `in_self_service_no_mask_or_gap_shows_a_small_cell` and `under_a_study_that_hides_zeros_no_mask_gap_or_rank_shows_a_small_cell` in `judge/tests/policy/channels.rs`.

**Cost.** One small row masks such a window in every partition, as over a `ROLLUP`. [W350](W350-a-window-emptied-other-partitions.md) has narrowed that.

**What stays** is what docs/policy.md has always listed. Masks tell whether there is a small row at all, or in a partition of one aggregate's groups, as their total less the rows that are shown does. A small row counts towards a `LIMIT`.
Where zeros are shown, `list NOT IN (one patient's group)` has a gap at the one row where a count of that patient is not zero. Where they are hidden it has no rows.
