# K4662 (open). A lost worker can cost a long job much of its work

- **Found by** the design of [the lane](../the-lane.md), and seen [on ten workers a party](../ten-workers.md).
- **How it shows.** A worker was killed during a sort of 44 GB, which wasted 18 GB and took 348 s. Its answer was right. The same kill sent a merge back by 105 s.
- **Cause.** A query begins without checkpoints, and never has them all if they exceed the store's room. A merge writes them only at a few cuts.
- **A fix** for queries is to give them the merge's cuts.
- **Test.** `known_issue_a_lost_worker_costs_a_query_that_sorts_all_its_work` in the scheduler's simulation counts the tasks that are placed again.
