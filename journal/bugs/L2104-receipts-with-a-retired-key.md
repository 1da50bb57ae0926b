# L2104. Once a key was retired, `batches` named no loss

**Found by** a model's review of operations.

**How it showed.** After a restore it exited 0, though a batch and a list were gone.

**Cause.** Receipts whose signatures no longer counted were dropped in silence.

**Fix.** Every saved receipt of the hospital counts. The message says if a key is retired.

**Test.** `a_lost_batch_can_be_given_up_and_no_receipt_is_passed_over_for_its_signatures` in `trefoil/tests/lost_changes.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
