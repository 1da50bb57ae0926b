# L70. Queries on other snapshots, and self-tests, could keep a withdrawn batch on the disks for ever

**How it showed.** While any query read a kept snapshot from before the batch, no party erased the batch, and such queries may overlap without end. By reading, a
self-test that the scheduling party never gave its turn did the same. S62 has the queries that do read the batch.

**Cause.** Erasure waited for the oldest snapshot in use, whatever that held. Only the scheduler's word ended a waiting self-test.

**Fix.** Only a query on a snapshot with a withdrawn batch counts. A self-test ends after 10 s by the party's own clock.

**Test.** The first two in `coordinator/src/ledger/tests/leftovers.rs`. Neither has a cheating scheduler.

**Cost.** None.
