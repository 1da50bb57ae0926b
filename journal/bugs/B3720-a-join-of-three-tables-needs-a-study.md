# B3720. A join of three tables needed a study

**Found by** a model's measurement of its fix of [S2507](S2507-a-filter-above-a-table-drops-a-few.md).

**How it showed.** At 75 million rows, self-service refused `workload/more/three_tables.sql`, since its plan listed pairs. At 4,300 rows it planned. Before that fix it was answered, without the mask for the rows that it drops.

**Cause.** The patient's birth and death both bound a visit, which a fill must follow. The planner needs a scan for each value to answer that, and the two new counts each need as many again. On large tables it lists pairs instead.

**Tried.** Testing the fills beside the visits alone, making the patients a semi join, and counting one side only. Each still listed pairs. Not counting would reopen a leak, which is worse.

**Fix.** That of [B3793](B3793-readmissions-need-a-study.md).

**Test.** `counting_dropped_rows_makes_no_plan_list_its_pairs` in `judge/tests/policy/costs.rs`.
