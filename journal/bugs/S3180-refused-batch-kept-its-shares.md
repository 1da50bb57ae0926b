# S3180. A batch that repeated a key left its shares behind

**Found by** a model's test of the core across an upgrade.

**How it showed.** A patient was reported as erased while a refused batch with their rows was still on all three disks.

**Cause.** The check of keys ended the upload, and left its folder to the slow sweep.

**Fix.** It discards the folder, as the check of encodings does.

**Test.** `a_batch_that_is_refused_for_a_key_leaves_no_shares` in `trefoil/tests/repeats.rs`.
