# B6705 (open in part). A night on wide rows takes a small worker past its bound

- **Found by** a model's test of [the account of memory](../one-account-of-memory.md).
- **How it showed.** With a `VARCHAR(1000)`, a night on 40,000 rows took a worker of 300 MiB to 902, for a bound of 887. On 62,000 rows it took one of 450 to 1,296, for a bound of 1,074.
- **Cause.** The first attempt in line never waits, so a large task came on top of all that later attempts had claimed, and of the outputs that wait.
- **Fix.** Later attempts leave room for a large task. The first case now peaks at 642 MiB.
- **Open.** The second still peaks at 1,285, and took 230 s where it took 160, on a busier machine. It was not traced. In the first case, a stage whose tasks the scheduler counts with 42 MiB took the claims to 700, with its inputs of 8,000 planes in many pieces.
  The scheduler does not know that size, and so keeps outputs in memory beside such a task. The next step is to put `Prepared::task_bytes` into the summary, for `leave_memory_to_tasks`.
- **Tests.** `later_attempts_leave_room_for_a_large_task`, and `known_issue_a_night_on_wide_rows_passes_the_bound_of_a_small_worker`, which is one of the long tests.
