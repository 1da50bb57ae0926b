# S2507. A filter that drops one patient's rows is masked only on a table

**Found by** a model's review of the policy, on running nodes.

**How it showed.** Self-service showed a sum without one patient's charge, if the filter read a join or a window, or was a factor. `NOT IN` could exclude one patient whom a `HAVING` or a join had picked.

**Cause.** Only a filter directly on a table was counted.

**Fix.** `policy/src/filters.rs` counts at every filter and every further condition of an inner or semi join, and counts whom each step of an excluding side picks. Dropped rows without a patient count as one. Each count reads that step's input once more.

**Joins of events.** The first fix left out joins of three tables, those with over two further conditions, and filters above a window over pairs. They are now counted.
So are [dropped pairs](S3790-a-join-drops-one-patient-s-pair.md). Where a count would list pairs, [a lower bound](B3793-readmissions-need-a-study.md) takes its place.

**Cost.** Of the 1,330 queries in `workload/` that are on the allow-list, 30 get further counts for joins of events. The dearest takes 17 times its former gates.

**Test.** `a_filter_that_drops_the_rows_of_a_few_masks_wherever_it_lies` and the three after it in `judge/tests/policy/dropped_rows.rs`. `oracle.rs` generates such joins and windows too.

**Within a patient's own total,** see [S3841](S3841-a-filter-within-a-patient-s-total.md).

**Outer joins, subqueries, and counts that NULLs or zeros pad** are closed by the rule of [lost values](../lost-values.md).
