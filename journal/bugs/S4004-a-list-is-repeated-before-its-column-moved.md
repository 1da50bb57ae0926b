# S4004. A lost list was repeated before the move that had preceded it

- **Found by** a model's test of 2fc72f49.
- **How it showed.** The move waited for another hospital, so the list went by the older column.
- **Cause.** The client guessed a hospital's history from local files, and replayed it.
- **Fix.** [The replay is gone](../after-a-restore.md). The refresh exits 3 while the network file moves a patient column.
- **Test.** `a_refresh_waits_for_the_move_of_a_patient_column_that_the_restore_has_undone` in `trefoil/tests/after_a_restore.rs`.
