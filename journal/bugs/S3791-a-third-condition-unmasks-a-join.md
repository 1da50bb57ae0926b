# S3791. A third condition unmasked a join

**Found by** a model's test of the fix of [S2507](S2507-a-filter-above-a-table-drops-a-few.md), on running nodes.

**How it showed.** A count of 99 patients among 100 was withheld, but shown once the join had a third condition that was always true.

**Cause.** With over two conditions, a count of patients checked only one side's dropped rows. The manual had gained that exception too.

**Fix.** The exception is gone from both. Every side is counted, or else [bounded](B3793-readmissions-need-a-study.md).

**Test.** `a_third_condition_unmasks_no_count_of_patients` in `judge/tests/policy/dropped_rows.rs`.
