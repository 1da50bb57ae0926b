# L2211: A lease did not move to its snapshot's revision

**Found by** a model's review of the ledger, the clients and studies.

**How it showed.** At the limit, `keep` and `REFRESH TABLE` on the new number were refused. `release` of the new number ended nothing, and that of the old one erased the revision.

**Cause.** Leases were listed, counted and ended by the number that they were signed for.

**Fix.** Parties count a snapshot and its revisions as one, and list the latest number. `keep` and `release` reach the leases under every number of the snapshot.

**Test.** `leases_follow_a_snapshot_to_its_revision` in `trefoil/tests/claims.rs`.
