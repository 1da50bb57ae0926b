# X6706. One large task held up every cheap query on its workers

- **Found by** a model that tested [the account of memory](../one-account-of-memory.md), which had caused it. No release had it.
- **How it showed.** Beside one sort on workers of 64 MiB, a count took 43 s for 2, and `status` exited 3.
- **Cause.** The first attempt in line may pass the limit. From then on no other claim fitted, however small.
- **Fix.** Claims of up to 8 MiB that do not fit share a reserve of 64 MiB. Nobody waits for the reserve alone, so the argument against deadlocks stands.
- **Cost.** A worker can take those 64 MiB more. Larger tasks still wait, and so do small ones once the reserve is full.
- **Test.** `small_claims_go_on_beside_a_task_that_has_passed_the_limit`.
