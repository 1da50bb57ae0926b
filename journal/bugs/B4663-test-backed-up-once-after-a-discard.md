# B4663. A test backed up only once after a discard

**Found by** two whole runs of CI, in which `three_parties_lose_all_in_etcd_and_s3` waited in vain for each backup to have the same objects as its store.

**Cause.** The test was wrong. Its last backups have a hospital's refresh, so within three seconds the parties discard the superseded batch, by a new entry. The stores delete that batch, and the backups still have it. On an idle machine the test had compared them before that.

**The first fix was incomplete.** It added one more round of backups. But a backup keeps a sharing until both other backups have seen it end (`Inventory::owed_to`), and says so. Parties 0 and 1 go first, and so drop it only in a second round.

**Measured,** in three runs that waited for the discard: no store had an object that its backup lacked. All three backups had the one discarded folder. After one round those of parties 0 and 1 had it, and after two rounds none.

**Wrong guesses.** Sweeps by the log, the workers' check of a new timeline, and listings of S3 in stretches were suspected of leaving an object in a store.

**Fix.** If the log has grown since the first of its two rounds, the test takes two more. It still demands exactly the same objects.
