# K1522. The deletion of a failed job's files overlapped its next try

**How it showed.** A merge that had failed was opened again 1.6 s later. Seventeen seconds on, attempts began to fail because its plan was not in the store.

**Cause.** Closing a job deleted its folder in the background, which takes S3 many seconds. The next try has the same name. It wrote its plan there, and resumed from checkpoints that were being deleted.

**Fix.** An opening waits for a deletion that has begun, and calls off one that has not (`coordinator/src/jobs/folders.rs`).

**Test.** `a_deletion_ends_before_its_job_is_opened_again_or_never_begins`.
