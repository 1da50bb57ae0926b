# X15: half a minute of store errors ended a long query

**How it showed.** A store failed for 60 s and came back whole. The sort had been "tried too often", and its checkpoints were gone.

**Cause.** The scheduler was not told, and spent a task's 32 tries in 27 s.

**Fix.** A party tells the scheduler which jobs wait for its store. They get no task, and all three parties wait as for one that is away. For a store
that answers its probe and fails otherwise, the waits between tries grow, so that 32 last a quarter of an hour.

**Test.** `a_job_waits_at_all_three_parties_for_a_store_that_is_down`, `the_tries_of_a_task_that_keeps_failing_last_a_quarter_of_an_hour`.

**Cost.** A new report. After a fault that no probe sees, work goes on up to a third of its length later.
