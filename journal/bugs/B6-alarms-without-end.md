# B6. After the log had gone back, alarms had no end

**How it showed.** `batches` exited 4 even when all lost batches were in again. With receipts for both sides of a fork, `log compare` told each party
that another must give way.

**Cause.** A receipt was upheld only at the same position, and there was no verdict for receipts on both sides.

**Fix.** A batch of the same name and content upholds its earlier receipt. `log compare` has the verdict, and names the way out: resolve with the
receipts of one side.

**Test.** `batches_that_are_uploaded_again_end_the_hospitals_alarm` and `a_backup_that_is_copied_over_a_newer_store_is_a_fork_that_operators_decide`
in `trefoil/tests/restores.rs`; `receipts_for_both_sides_decide_nothing` in `store/src/fork.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
