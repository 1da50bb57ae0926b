# B2123. `batches` hid lost shares behind lost snapshots

**Found by** a model's review of operations.

**How it showed.** The one batch that it named could not be merged.

**Cause.** It failed on the receipts before it looked at the shares.

**Fix.** One message names both, with the shares first.

**Test.** `lost_shares_are_named_before_lost_changes_and_can_be_withdrawn` in `trefoil/tests/lost_changes.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
