# W3085. A late repeat undid a later correction

**Found by** a model's test of restores across an upgrade.

**How it showed.** An earlier release's program sent a second correction after the first was lost. The new program then asked for the first, which overwrote it.

**Cause.** Lost changes were ordered among themselves, and never against those that the log has.

**Fix.** A lost batch is refused if the log has a later one that is no repeat of an earlier change, unless both only add. `batches` names the later batch and the way out. A repeat that gets its first number again now has a file of its own.

**Test.** `a_lost_change_is_not_repeated_after_a_later_one_unless_both_only_add` in `client/src/upload/losses.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
