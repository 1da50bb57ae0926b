# W3891. A replacement lost its turn when the replaced batch was withdrawn on advice

**Found by** a model's test of the operator's tools.

**How it showed.** A restore lost a replacement, and the shares of the batch that it had replaced. `batches` said to upload that batch again, or withdraw it. After the withdrawal it printed the replacement as a plain upload, which came after a deletion. The deleted rows were back.

**Cause.** A batch has another's turn only by replacing it. Any batch without shares could be withdrawn out of order, and `turn_of` knew only of batches that were given up (S3241).

**Fix.** While a missing change is to replace the batch, the advice names that change, and the withdrawal is refused. If the batch is withdrawn all the same, as from another machine, `turn_of` puts the replacement in its turn. It is then repeated before lost corrections, and refused after those that are in.

**Not changed.** The values that `backup` prints for `--up-to` count a replaced batch as held.

**Tests.** `receipts::a_batch_without_shares_gives_its_turn_to_its_lost_replacement`, and `the_replacement_of_a_batch_that_is_withdrawn_since_does_not_follow_a_later_deletion` in `client/src/upload/losses.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
