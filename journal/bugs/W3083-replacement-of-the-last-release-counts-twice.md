# W3083. A replacement with an earlier release's receipt was repeated as a plain batch

**Found by** a model's test of restores across an upgrade.

**How it showed.** After a restore the repeat went in without `--replaces`, and both batches were counted.

**Cause.** Those receipts do not say what their batch has replaced.

**Fix.** Each command asks the parties for the effects of such receipts, and saves what two say. Where the loss comes before any command of the new program, nobody knows, and `batches` can only remind the hospital.

**Test.** `an_earlier_release_s_receipt_learns_from_the_log_what_its_batch_has_replaced` in `trefoil/tests/lost_changes.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
