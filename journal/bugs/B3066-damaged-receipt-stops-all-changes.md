# B3066. A damaged receipt stopped all changes, with no remedy

**Found by** a model's test of lists.

**How it showed.** Each upload exited 2 with a parser's message.

**Cause.** The error named only the file.

**Fix.** It says to restore the file or move it away, and what that gives up. Uploads still stop, since the file may be of a lost withdrawal.

**Test.** The end of `an_earlier_release_s_receipt_learns_from_the_log_what_its_batch_has_replaced` in `trefoil/tests/lost_changes.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
