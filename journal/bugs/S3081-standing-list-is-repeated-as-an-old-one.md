# S3081. A standing list came back as one that does not stand

**Found by** a model's test of restores across an upgrade.

**How it showed.** Backups from before `finalize` were restored. The printed commands succeeded, and a withdrawn patient was in the answers.

**Cause.** As in L3080, the receipt did not say that the list had stood.

**Fix.** Its repeat is refused until the operators have finalized again.

**Test.** `a_repeated_list_stands_just_if_it_did_at_first` in `trefoil/tests/lost_changes.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
