# W2005. Changes that shared a merge took effect by name

**Found by** a model's review of the ledger and of files.

**How it showed.** `fix-1` was sent ten seconds after `night-1`, in a window. It exited 0, and had no effect.

**Cause.** Nothing recorded the order of sending.

**Fix.** [Stamps](../order-of-changes.md).

**Test.** `random_changes_that_wait_together_take_effect_as_they_were_sent` in `coordinator/src/ledger/tests/sequence.rs`.
