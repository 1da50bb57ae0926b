# B46. With the stores not mounted, a kept snapshot was called lost

**How it showed.** A query on it exited 2, and a detached one was ended for good after 15 s. And `snapshots list` did not name a kept snapshot that really was lost.

**Cause.** The fixes of [B8](B8-lost-kept-snapshot.md) and [X87](X87-fetch-hangs-on-a-lost-snapshot.md) took any share that both holders lacked for lost.

**Fix.** A snapshot is lost only while the newest rows are there, as timelines or as raw batches, and after a fresh look. Otherwise queries and `fetch` exit 3, and a detached query
waits as in any outage. `snapshots list` names each kept snapshot that a party cannot read, with its reason.

**Test.** `stores_that_are_not_mounted_lose_no_kept_snapshot_and_no_detached_query` in `coordinator/src/ledger/tests/kept.rs`, and `a_kept_snapshot_that_is_lost_is_refused_and_named`.

**Cost.** One new request.
