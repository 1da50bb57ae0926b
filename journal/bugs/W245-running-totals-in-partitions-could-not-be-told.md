# W245. Under a study, an aggregate of running totals within partitions could not be told

**How it showed.** An aggregate by `k` of a running total that is partitioned by `k` failed with "cannot tell" if no total had 11 patients. A tenth of one generator's queries failed so or likewise, and its limit was a fifth.

**Cause.** Running totals were known to hold one another's patients only where there is no partition.

**Fix.** That holds in any group that lies within a partition, so there the greatest count is exact (`policy/src/cells.rs`).

**Test.** `a_study_shows_just_the_large_cells_where_few_patients_stand_beside_many` in `judge/tests/policy/generated.rs`, whose limit is now below a tenth, like the others'.

**Cost.** None.
