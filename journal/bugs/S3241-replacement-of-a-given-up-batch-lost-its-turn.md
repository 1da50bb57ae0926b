# S3241. A replacement lost its turn when the replaced batch was given up

**Found by** a model's test of restores.

**How it showed.** A restore lost a batch, a deletion, a list that did not stand, and that batch's replacement. The hospital gave up the batch and repeated the rest as told. The deleted row and the listed patient were then in the answers.

**Cause.** The parties give a replacement the turn of what it replaces. With nothing left to replace, it was repeated as a plain batch, after the changes that had applied to it.

**Fix.** If all the batches that it succeeds are given up, it is repeated at the first one's place (`turn_of`). The check for later batches compares these turns too: it refuses the repeat once the deletion is in, and lets the deletion follow the repeat.

**Test.** `the_replacement_of_batches_that_are_given_up_is_repeated_in_their_turn` in `client/src/upload/losses.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
