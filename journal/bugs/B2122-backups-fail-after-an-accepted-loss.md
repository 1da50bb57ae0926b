# B2122. Every backup failed after an accepted loss

**Found by** a model's review of backups.

**How it showed.** A lease was on a lost snapshot. Each night's run needed `--accept-loss` again.

**Cause.** A run did not know what the last had accepted.

**Fix.** A run writes the missing objects to a file `lacking`. The next passes over just those, and still prints the loss.

**Test.** `each_loss_of_shares_is_accepted_once` in `trefoil/tests/backup/reruns.rs`.
