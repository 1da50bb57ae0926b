# K1523. A worker's reads of checkpoints had no bound

**How it showed.** At a billion rows, all nodes were restarted in the middle of a merge, which resumed from S3. The store's gateways grew from 1 to as much as 9 GB, links dropped probes,
and the kernel killed workers and gateways for lack of memory. The merge and twelve queries used up their tries, and so did the merge's next try.

**Cause.** A task asked for all its inputs at once: some 64 checkpoints, at three requests each, for each of a worker's tasks. Each request that took 2 s was then sent again.

**Fix.** A worker reads 16 checkpoints at a time.

**Test.** `a_read_waits_while_too_many_others_are_under_way`. No restart in mid-merge has been run at that size since.
