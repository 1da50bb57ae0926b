# S3930. After a restore, a machine that has only listed another machine's changes can bring withdrawn patients back

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** `batches` saves receipts for the changes of other machines (0429c7e4d). After a restore such a machine confirms or misadvises.
- **Fix.** [The replay is gone](../after-a-restore.md). A listing saves no receipt and confirms nothing, and the parties keep each loss that a machine reports.
- **Test.** `a_listing_confirms_nothing_and_a_loss_that_one_machine_reports_outweighs_any_statement` in `trefoil/tests/after_a_restore.rs`.
