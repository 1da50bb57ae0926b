# S3933. Advice from listed receipts brings a withdrawn patient back

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** The same cause as S3930.
- **Fix.** [The replay is gone](../after-a-restore.md). A listing saves no receipt, and the refresh has the present opt-outs.
- **Test.** `the_patients_of_a_lost_list_that_has_ended_leave_the_retained_snapshots_and_keep_their_new_rows` in `trefoil/tests/after_a_restore.rs`.
