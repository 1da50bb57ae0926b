# L3181. A lost batch that repeats a key cannot come again as it was (partly open)

**Found by** a model's test of the core across an upgrade.

**How it showed.** 6f922d06 had taken a batch with a repeated key. After a restore it was refused, and so was the `--update` that the message advised.

**Cause.** Keys are now checked across batches, and a lost batch must come back unchanged.

**Fix.** The message and the manual say to give the batch up first. The unchanged batch is still refused, since it would count a key twice.

**Test.** `a_lost_batch_that_is_refused_for_a_key_is_told_the_way_out` in `trefoil/tests/releases.rs`.
