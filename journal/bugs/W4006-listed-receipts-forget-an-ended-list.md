# W4006. Listed receipts knew only the end of a list

- **Found by** a model's test of 2fc72f49.
- **How it showed.** After a restore the erased rows were back, beside the new ones.
- **Cause.** The client guessed a hospital's history from local files, and replayed it.
- **Fix.** [The replay is gone](../after-a-restore.md). The refresh has only the present rows, and retained snapshots get the list again.
- **Test.** `the_patients_of_a_lost_list_that_has_ended_leave_the_retained_snapshots_and_keep_their_new_rows` in `trefoil/tests/after_a_restore.rs`.
