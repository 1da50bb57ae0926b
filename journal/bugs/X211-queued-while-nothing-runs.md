# X211. A job could stay queued for ever while nothing ran

**How it showed.** A scheduler that called a job active, and placed nothing, held its client without end. `status` said nothing.

**Cause.** Time in which a job has no attempts counted as a wait for room, whatever else the party did.

**Fix.** Each party times how long no job at all has had an attempt while this one could have run. After 30 s `status` names it, and after 100 s it ends with exit 3. One that is
detached or has checkpoints gets 15 minutes more, since it may be behind a job that keeps its room while it waits for a party.

**Test.** `a_scheduler_can_keep_a_job_queued_only_while_another_runs` in `coordinator/src/jobs/tests/cheats.rs`.

**Cost.** A new query that is queued behind such a waiting job exits 3 after 100 s. A corrupt scheduler that keeps some job running can still hold another back. That cannot be told from a
busy network, and a corrupt party may stop the service in any case.
