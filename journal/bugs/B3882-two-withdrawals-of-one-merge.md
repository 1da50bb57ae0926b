# B3882. Two withdrawals of one merge could not be repeated

**Found by** a model's test of the core.

**How it showed.** One merge withdrew a deletion, and a later batch that had taken the deleted row's `PRIMARY KEY`. After a restore, the first withdrawal was refused for the key, and the second for its order.

**Cause.** No receipt tells the order of one merge's withdrawals. They were ordered by name, and that order was enforced.

**Fix.** They may come in any order. `batches` names first those of batches that only add, and otherwise that of the later batch.

**Test.** `withdrawals_of_one_merge_come_in_any_order_and_a_deletion_s_is_named_last` in `client/src/upload/losses.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
