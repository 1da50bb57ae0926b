# W2108. A restore undid a replacement with no word

**Found by** a model's review of operations and of a record of requests.

**How it showed.** The hospital sent what was named, and 190 rows counted for 90.

**Cause.** A receipt does not say what its batch has replaced.

**Fix.** The options are saved and printed, and a repeat without its `--replaces` is refused.

**Test.** `lost_changes_come_again_in_their_order_and_before_any_other` in `trefoil/tests/lost_changes.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
