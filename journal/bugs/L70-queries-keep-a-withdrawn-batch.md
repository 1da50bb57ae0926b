# L70. Queries could keep a withdrawn batch on the disks for ever

**How it showed.** While any query read a kept snapshot from before the batch, no party erased the batch, and such queries may overlap without end. A query or a
self-test that the scheduling party never gave its turn did the same.

**Cause.** Erasure waited for the oldest snapshot in use, whatever that held, and for as long as it was in use. Only the scheduler's word ended a waiting job.

**Fix.** Only a query on a snapshot with a withdrawn batch counts, and only for a day (`timers.last_read_s`). A self-test ends after 10 s by the party's own clock.

**Test.** The first three in `coordinator/src/ledger/tests/leftovers.rs`. They hold the snapshot as a query does; none has a cheating scheduler.

**Cost.** A query that still runs a day after one of its batches was withdrawn ends with exit 3. A restart of the coordinator begins the day again.
