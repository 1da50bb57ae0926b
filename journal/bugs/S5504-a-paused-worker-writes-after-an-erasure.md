# S5504 and S5520. A paused worker wrote after an erasure

- **Found by** two models that tested real processes.
- **How it showed.** A worker was paused in a merge, which another finished. After `--wait` had exited 0 it went on, and wrote shares of the erased timeline. Those stayed for 30 s, and its checkpoints for up to half an hour.
- **Cause.** No store fenced a worker's writes.
- **First fix.** The coordinator swept again when a silent worker came back. The files were still there for a second, and a new coordinator knew nothing of them.
- **Fix.** Each write needs [a permit and a claim](../late-writes.md), and an erasure takes both away.
- **Tests.** `no_write_to_a_folder_outlasts_an_erasure`, `after_a_takeover_a_worker_writes_only_for_a_job_that_is_opened_again` and `no_write_that_was_begun_before_an_erasure_brings_its_shares_back`. Each fails if the permit is not checked.
