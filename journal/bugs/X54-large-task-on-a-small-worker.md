# X54: a large task could go to a small worker

**How it showed.** By reading: any worker took one task of any size, and could be killed for memory. While the large workers were away, the
query exited 2.

**Cause.** A task's size was checked only against the largest worker that was present.

**Fix.** A task goes only to a worker with the memory for it. If that is away, the query exits 3. A party that has had no such worker
lately gives exit 2 (X83).

**Test.** `a_large_task_passes_a_small_worker_by`.

**Cost.** None.
