# L9. A restored store gave way to the catalog with no alarm

**How it showed.** Backups with 300 rows were copied into stores that had gone on from nothing. The count was 7, and the restored shares were deleted.

**Cause.** A rival in the party's own copy was set aside with no receipt.

**Fix.** It is a stray, and a fork: an alarm stands until `trefoil log resolve` has dropped one side. The newest note is named by its position, so a
backup that is copied over it hides nothing, and is noticed under a running coordinator.

**Test.** `a_rival_that_is_copied_into_the_store_of_a_running_log_is_evidence` in `store/tests/log_copies.rs`;
`a_backup_that_is_copied_over_a_newer_store_is_a_fork_that_operators_decide` in `trefoil/tests/restores.rs`.

**Cost.** Restoring a store with a snapshot that was never acknowledged, and has been replaced, now takes `log resolve`.
