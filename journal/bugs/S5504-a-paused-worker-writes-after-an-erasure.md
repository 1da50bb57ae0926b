# S5504 and S5520 (open in part). A paused worker writes after an erasure

**Found by** two models that tested real processes.

**How it showed.** A worker was paused in a merge, which another finished. After `--wait` had exited 0 it went on, and wrote shares of the erased timeline. Those stayed for 30 s, and its checkpoints for up to half an hour.

**Cause.** No store fences a worker's writes, and only the periodic sweeps looked again.

**Fix.** The coordinator remembers which jobs ended while a worker was silent. When that returns, it is told to end them, and the store is swept each second for a while.

**What is left.** The files are in the store for about a second. A lease cannot end that, since the pause can come between its check and the write, and `--wait` cannot wait for a machine that may be dead.
After a change of coordinator, and for saved tables, only the periodic sweeps find the files. They are one party's shares, which that worker had in its memory all along.

**Weighed, and not built.** A new coordinator could sweep the jobs that a returning worker names, and that it does not know. But it cannot tell an ended job from one that is about to be resumed, whose checkpoints it would delete.

**Test.** `what_a_worker_writes_for_a_job_that_ended_in_its_absence_is_swept_at_its_return` and `known_issue_a_new_coordinator_does_not_expect_a_paused_worker_s_writes` in `coordinator/src/jobs/tests`.
