# S3962. A list that was interrupted, and withdrawn before any listing, is lost unnoticed in a restore

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** No machine has a receipt for it. It was shown on a branch that was never merged, and probably holds for 2fc72f49 too.
- **Fix.** [The replay is gone](../after-a-restore.md). The receipt of a list's end says that it was a list, so the parties ask for that list again.
- **Test.** `the_patients_of_a_lost_list_that_has_ended_leave_the_retained_snapshots_and_keep_their_new_rows` in `trefoil/tests/after_a_restore.rs`.
