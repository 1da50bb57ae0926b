# K4662. A lost worker could cost a long job much of its work

- **Found by** the design of [the lane](../the-lane.md), and seen [on ten workers a party](../ten-workers.md).
- **How it showed.** A worker was killed during a sort of 44 GB, which wasted 18 GB and took 348 s. Its answer was right. The same kill sent a merge back by 105 s.
- **Cause.** A query began without checkpoints, and had them only if all its outputs fitted in the store. A merge had cuts, but they went by bytes alone, so a wide stretch of minutes had none.
- **Fix.** All jobs have [cuts by what is at risk](../cuts.md).
- **Tests.** `a_worker_that_is_lost_late_in_a_sort_costs_under_a_minute` and `in_the_busiest_hour_no_fault_costs_a_long_job_more_than_a_minute` in the scheduler's simulation, and `long_queries.rs` on real processes.
- **Cost.** A job of over a minute writes what waits, about every 40 s.
