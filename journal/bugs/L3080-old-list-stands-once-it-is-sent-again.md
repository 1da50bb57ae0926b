# L3080. A repeated list from before format 3 erased later rows

**Found by** a model's test of restores across an upgrade.

**How it showed.** A patient had withdrawn, and had been sent again. After `finalize` and a restore, the repeated list erased the confirmed row.

**Cause.** Every list of a merge in format 3 stood, and no receipt said whether the first had.

**Fix.** The parties say whether a list stands, and the receipt's file keeps that. The repeat of one that did not is marked `spares_later_batches`. A receipt that cannot tell counts as not standing, with a warning: that is what its program promised, and a further list mends that mistake, while nothing mends the opposite one.

**Test.** `a_repeated_list_stands_just_if_it_did_at_first` in `trefoil/tests/lost_changes.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
