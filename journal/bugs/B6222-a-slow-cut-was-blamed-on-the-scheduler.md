# B6222. One party's slow cut was blamed on the scheduler

- **Found by** a model that tested the new cuts, which had caused it.
- **How it showed.** One party's S3 server took 22 s for each output of a cut, and a sort waited for those. After 30 s, `status` said that the scheduler of party 0 gave the query no turn. By the code, the job would have ended after 100 s, and for a merge, uploads and `--wait` would have exited 3.
- **Cause.** A party took itself for idle unless its own workers ran or saved something. It heard nothing of the other parties' writes.
- **Fix.** The scheduler tells all three of each write that ends, and each such word excuses 30 s, after which it would give the cut up anyway. A party believes that three times for each output that it was told to save, so a corrupt scheduler is still named in the end.
- **Test.** `a_job_waits_for_another_party_s_slow_cut_but_the_scheduler_cannot_say_so_for_ever`, which fails without the fix. `a_job_waits_for_a_slow_store_only_as_far_as_the_promise_needs` counts the scheduler's words.
