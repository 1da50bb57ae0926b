# S4001. A machine that had only listed confirmed a restore

- **Found by** a model's test of 2fc72f49.
- **How it showed.** The sending machine exited 4, and another then confirmed. `reopen` passed, and a withdrawn patient was back.
- **Cause.** The client guessed a hospital's history from local files, and replayed it.
- **Fix.** [The replay is gone](../after-a-restore.md). A listing saves no receipt and confirms nothing, and the parties keep each loss that a machine reports.
- **Test.** `a_listing_confirms_nothing_and_a_loss_that_one_machine_reports_outweighs_any_statement` in `trefoil/tests/after_a_restore.rs`.
