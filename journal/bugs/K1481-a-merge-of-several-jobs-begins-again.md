# K1481. A merge of several jobs began again after a restart

**How it showed.** Under `scripts/promises/run --corrections` on a busy machine, uploads took 124 to 141 s, against the promised 120 (P35). Seeds 14822 to 14825 ([the runs](../review-of-corrections-and-sets.md#the-outside-check)).

**Cause.** A coordinator knew a finished part only in memory, and the proposer recorded only a merge's first job. When any restarted or drained, the merge began again from that job, and the try often failed too, since the parties then held different parts.
No row was lost.

**Fix.** The invariant is that *all three parties have recorded whatever the proposer's recorded order goes on from*. Each records a part before it gives out the commitments, and the proposer records each job's order before it sends it.
Every try begins at that order. What a job reads is worked out from the log and those records alone, so a new coordinator takes the same path as an old one (`coordinator/src/ledger/progress.rs`).

**Test.** `no_restart_takes_a_merge_back_to_a_job_that_has_ended`.
