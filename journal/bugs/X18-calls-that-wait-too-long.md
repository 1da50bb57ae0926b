# X18: five calls waited far longer than 120 s

**How it showed.** A query on a read that hangs; a query on a link that drops large packets; an upload to a nearly full store; a fetch from a paused
coordinator; a drain of a coordinator that was waiting for its store.

**Cause.** The first three: nothing timed a job as a whole, but only its 32 tries. The fetch was one call of ten minutes. The drain was heard only by a
node that had started.

**Fix.** Each party times how long a job has had its turn and got nowhere (`coordinator/src/jobs/stagnation.rs`), names that in `status`, tells waiting
hospitals, and gives the job up. A call pings a silent node, gives it up after 8 s, and is made again. The process itself bounds a drain.

**Test.** `a_job_whose_attempts_hang_is_named_and_then_given_up`, `a_call_waits_for_a_node_that_works_and_not_for_one_that_is_silent`,
`a_coordinator_that_waits_for_its_store_can_be_drained`.

**Cost.** A job in which no read ends and no message arrives for 80 s is given up, even if it would have ended. `status` cannot tell a read that hangs
from a link that drops large packets, and names both.
