# W2106. A batch that was sent again undid later changes

**Found by** a model's review of operations and of a record of requests.

**How it showed.** After a restore, an update and a list went in before the repeat. Both were undone.

**Cause.** Only `batches` looked at the saved receipts.

**Fix.** Each change does, and is refused unless it is the next that is missing. `batches --give-up` accepts a loss.

**Test.** `lost_changes_come_again_in_their_order_and_before_any_other` in `trefoil/tests/lost_changes.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
