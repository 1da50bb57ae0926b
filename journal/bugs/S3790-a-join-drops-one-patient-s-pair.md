# S3790. A join's condition dropped one patient's pair, and nothing was masked

**Found by** a model's test of the fix of [S2507](S2507-a-filter-above-a-table-drops-a-few.md), on running nodes.

**How it showed.** Self-service gave a sum over a join with and without a condition on two dates. The sums differed by one patient's charge.

**Cause.** Only rows that were left with no match were counted. That visit lost one of its two matches.

**Fix.** If both sides of an inner join can repeat a patient, `dropped_by` in `policy/src/filters.rs` also counts the patients with a pair that fails the conditions.

**Cost.** One more pass over both sides of each such join. In 11 such queries of `workload/` at full size, that adds up to 38% to the gates, and 5% at the median.

**Test.** `a_condition_that_drops_the_pairs_of_a_few_masks_though_each_row_keeps_a_match` in `judge/tests/policy/dropped_rows.rs`. `oracle.rs` counts these pairs too.
