# B4700. An expensive query left most cores idle while others waited for the lane

- **Found by** a model's profile of the busiest hour at full size. From 337 to 383 s the machine was 33 to 43% busy, while one query ran and two waited for it.
- **Cause.** For 20 s after any two queries had met, the lane's tasks had 15% of the memory. One stage of `telehealth_share_by_race` has tasks of 1.1 GB, so each worker ran one. A cheap query every few seconds kept it so.
- **Fix.** That limit now holds only for a query that is behind another long job. The first in line may take all the memory that long jobs have. See [who goes first](../who-goes-first.md).
- **Test.** `an_expensive_query_of_large_tasks_has_the_cores_that_cheap_ones_leave`. Before the fix its query took 136 s, against 42 s alone.
