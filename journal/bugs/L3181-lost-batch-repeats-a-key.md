# L3181. A lost batch that repeats a key cannot come again as it was

**Found by** a model's test of the core across an upgrade.

**How it showed.** 6f922d06 had taken a batch with a repeated key. After a restore it was refused, and so was the `--update` that the message advised.

**Cause.** Keys are now checked across batches, and a lost batch must come back unchanged.

**Fix.** The hospital's program marks such a repeat, and the check of keys passes it. It does so only for a receipt of an earlier release or another schema, and only if the batch will meet the rows that it met at first.
If an earlier change is given up, or a new batch has gone in, a repeated key may be a new one, and is still refused.

**Test.** `a_batch_that_was_acknowledged_with_a_repeated_key_comes_again_as_it_was` in `trefoil/tests/lost_changes.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
