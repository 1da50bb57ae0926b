# B3720 (open). A join of three tables now needs a study

**Found by** a model's measurement of its fix of [S2507](S2507-a-filter-above-a-table-drops-a-few.md).

**How it shows.** At 75 million rows, self-service refuses `workload/more/three_tables.sql`, since its plan lists pairs. At 4,300 rows it plans. It used to be answered, without the mask for the rows that it drops.

**Cause.** The patient's birth and death both bound a visit, which a fill must follow. The planner needs a scan for each value to answer that, and the two new counts each need as many again. On large tables it lists pairs instead.

**Tried.** Testing the fills beside the visits alone, making the patients a semi join, and counting one side only. Each still listed pairs. Not counting would reopen a leak, which is worse.

**Test.** `known_issue_three_tables_with_two_bounds_on_a_patient_are_refused` in `judge/tests/policy/costs.rs`.
