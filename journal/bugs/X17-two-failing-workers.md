# X17: two failing workers stopped a party that had sound ones

**How it showed.** Every query exited 3, and `status` named no worker.

**Cause.** A task avoided only the workers of its last failure, and went to and fro between the two.

**Fix.** It goes to those that have failed it least. And a worker that has failed three attempts on its store, or by its own fault, is named by
`status`, and for 30 s gets no work that another can do.

**Test.** `a_task_finds_the_sound_worker_among_those_that_fail_it`; the naming is in the test of X7.

**Cost.** A field in a status. A worker may rest for 30 s after a passing fault.
