# S2507 (open in part). A filter that drops one patient's rows is masked only on a table

**Found by** a model's review of the policy, on running nodes.

**How it showed.** Self-service showed a sum without one patient's charge, if the filter read a join or a window, or was a factor. `NOT IN` could exclude one patient whom a `HAVING` or a join had picked.

**Cause.** Only a filter directly on a table was counted.

**Fix.** `policy/src/filters.rs` counts at every filter and every further condition of an inner or semi join, and counts whom each step of an excluding side picks. Dropped rows without a patient count as one. Each count reads that step's input once more.

**What is open.** An inner join of two series of events is not counted if it has over two further conditions, or a side that is itself such a join. Nor is a filter above a window over pairs of events. Counting those made plans list pairs, and so refused ordinary queries.
Its test is `known_issue_a_condition_between_events_of_three_tables_drops_the_rows_of_a_few`.

**Test.** `a_filter_that_drops_the_rows_of_a_few_masks_wherever_it_lies` and `a_few_are_not_excluded_however_they_are_picked` in `judge/tests/policy/dropped_rows.rs`.
