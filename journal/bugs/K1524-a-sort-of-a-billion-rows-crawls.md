# K1524 (open in part). A sort of a billion rows takes many minutes

**How it shows.** On 100 workers of 5,500 MiB a party, a query that sends 470 GB had not ended after 365 s. At the links' rate, with its checkpoints and fetches, it needs about 140 s.
Two queries of 47 and 95 GB that came after it had not ended either. Cheap queries passed it in 3 to 25 s. The one machine that we looked at sent a tenth to a half of what it can for most of that time.

**Cause,** from counts and not from a trace. Long jobs have about 190 GB of a party's memory. The sort keeps up to 137 GB of checkpoints there, and each of its 1,024 bucket tasks takes 300 MB or more.
So they run in many waves, each of thousands of rounds, while the links idle. A long job that lacks room also keeps later long ones from beginning.

**What to try.** Several times the memory; or smaller tasks with fewer rounds where they must run in waves. Since that run, long queries go by least work left, which should free the two smaller ones.
Tasks now have 10/12 of a worker's memory, or 8/12 beside S3, and not 7/12 ([the lane](../the-lane.md)). That was not run at this size.
A sort now weighs its flights by its waves, and takes a third to a half as many where it has several ([counted](../shorter-sorts.md)). That has not been run at a billion rows, where the buckets still lay out several times their rows.

**One cause is fixed.** Beside other queries, a sort's tasks had 15% of the memory however few cores that kept busy. They now have at least 224 MB a core, which nearly halves the worst wait [in the simulation](../many-workers.md#the-lane-where-memory-is-short-k1524).
The test is `the_lane_keeps_the_cores_busy_beside_cheap_queries_where_memory_is_short`.

**A second is fixed.** Outputs took all the memory that they fitted in, however many waves that cost the tasks. The scheduler now weighs the waves against the writes (`waves.rs`). The test is `outputs_that_would_fit_go_to_the_store_if_tasks_of_many_rounds_need_their_memory`, whose sort takes 582 s without that, and under two thirds of it with.

**In the model of real links,** with today's plan, that query sends 467 GB and at most 60 GB wait. On 100 workers of 5,500 MiB it takes 136 s alone, and 139 s beside cheap queries, which take 1 to 3 s. It writes 26 GB, all for [cuts](../cuts.md).
The largest query of `held-out-5` sends 1,816 GB, takes 338 s and writes 373 GB. Alone, both take just as long without the rule for waves, so these figures are owed to smaller plans and to other changes. The test is `a_sort_ends_beside_cheap_queries_on_workers_of_little_memory`, one of the long ones.

No machines have run any of this at a billion rows, so the bug stays open.
