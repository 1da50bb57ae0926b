# B3932. Listed receipts give wrong advice after a restore

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** The same cause as S3930.
- **Fix.** [The replay is gone](../after-a-restore.md). The parties work the steps out from all machines' reports and their own log.
- **Test.** `no_deleted_row_comes_back_when_one_of_two_lost_replacements_has_left_no_receipt` in `trefoil/tests/after_a_restore.rs`.
