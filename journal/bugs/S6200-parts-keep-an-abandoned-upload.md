# S6200. While a party had no worker, a merge's parts kept an abandoned upload's rows

- **Found by** a model that tested the fix of [U21](U21-a-lost-disk-calls-a-merge-off.md), which had caused it.
- **How it showed.** A party lost all its workers after a merge's first job, and the hospital's client ended. The upload's own folder went in time, but the merge's parts stayed at all three parties until a worker was back. The manual gives such shares two hours.
- **Cause.** `await_workers` and `await_readmission` in `ledger/proposer/tries.rs` counted no time while jobs could not run, and kept the parts meanwhile.
- **Fix.** Both waits end, and the merge is called off, once the proposer finds one of its uploads abandoned. If the proposer has itself forgotten the upload, it waits 15 minutes more at most.
- **Test.** `a_merge_that_waits_for_a_party_s_workers_is_called_off_once_its_upload_is_abandoned`, which never ends without the fix.
