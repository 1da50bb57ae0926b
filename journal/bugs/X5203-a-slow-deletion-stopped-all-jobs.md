# X5203. A slow deletion of checkpoints stopped all jobs

**Found by** a model that tested real processes.

**How it showed.** While a store took 30 s to delete one job's files, no job opened, and queries exited 3.

**Cause.** The deletion held a lock that every opening needs.

**Fix.** That lock is gone. A deletion takes only its own job's lock, and so does the periodic sweep, which took none.

**Test.** `a_job_opens_while_the_files_of_another_are_being_deleted` in `coordinator/src/jobs/tests`.
