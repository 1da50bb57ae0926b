# L3084. `batches` asked to withdraw a new batch under a name that was given up

**Found by** a model's test of restores across an upgrade, and by another of lists.

**How it showed.** A batch and its withdrawal were lost. The hospital gave the batch up and used its name again. Every command then told it to withdraw the new rows.

**Cause.** The saved withdrawal was tied to its batch by the name alone.

**Fix.** A withdrawal or a replacement means the upload that had the name at its own place. If that one is given up, it does not pass to a successor.

**Test.** `the_withdrawal_of_a_batch_that_is_given_up_spares_a_new_one_of_its_name` in `client/src/upload/losses.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
