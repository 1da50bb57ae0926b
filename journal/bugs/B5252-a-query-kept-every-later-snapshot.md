# B5252. An open query kept every later snapshot

**Found by** a model that tested real processes.

**How it showed.** Eight uploads beside a query left nine timelines. A withdrawn batch that the query never had stayed too.

**Cause.** Each party told the others only its oldest pinned snapshot, and judged by that one number itself.

**Fix.** The parties tell each other all pinned snapshots, and their newest. A pin puts off only the erasure of its own snapshot and of that snapshot's batches.

**Test.** `a_query_keeps_only_its_own_snapshot_and_the_batches_of_that` in `coordinator/src/ledger/tests/erasure.rs`.
