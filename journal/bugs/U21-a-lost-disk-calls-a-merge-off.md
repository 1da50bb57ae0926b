# U21. Each lost disk called the merge off

- **Found by** a model's runs of `scripts/promises/run --combined --orders`, with the seeds 486004, 486008 and 486101.
- **How it showed.** Disks were lost faster than a merge could end, and uploads took over 420 s. Nothing was lost.
- **Cause.** A party could go on only from what its own catalog and store had. If it had lost a part, the record of one, or the verdict on a batch, or if the proposer had lost its order, all three began another merge.
  Each such merge left a draft behind, which led to empty entries and to [X4862](X4862-a-finished-merge-is-thrown-away.md). Four failures of any kind ended a merge, however far it had come between them.
- **Fix.** Each party seals the jobs that it has ended, and takes back from the others what it has lost. [The design](../merges-outlast-a-repair.md) has the options and the runs.
- **Tests.** `coordinator/src/ledger/tests/progress.rs`, and the simulator's `no_loss_at_one_party_takes_a_merge_back_to_a_job_that_has_ended` and `a_merge_keeps_its_ended_jobs_while_a_party_has_no_worker`.
- **Cost.** A merge takes one more round trip, and each party writes to its catalog two or three times more. A hospital that falls silent while a party has forgotten its upload keeps the others waiting for 20 s.
- **Left.** The job that is under way begins again when a store is lost. With that, and on busy cores, the check's limit of 120 s is still passed.
