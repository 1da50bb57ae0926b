# X54: a slow planner, or a small worker, failed a query

**How it showed.** By reading: a query failed if one party planned it 15 s later than another. And any worker took one task of any size, while a query
exited 2 as long as the large workers were away.

**Cause.** The wait for a party that is away was used for one that is planning too. A task's size was checked only against the largest worker present.

**Fix.** With all three parties there, a query waits 75 s. A task goes only to a worker with the memory for it, and if that is away, the query exits 3.
A coordinator that has never seen such a worker still gives exit 2.

**Test.** `a_query_waits_for_a_party_that_is_slow_to_plan_it`, `a_large_task_passes_a_small_worker_by`.

**Cost.** A query that another party has dropped in silence ends after 75 s, and not 15.
