# X70. One party's claims to hold snapshots filled the others' disks

**How it showed.** Party 2 alone held every snapshot, and the other two kept a whole timeline for each.

**Cause.** Nothing was deleted that any party said it held.

**Fix.** On one other party's word alone, a party keeps no more snapshots than its own limit for researchers. It cannot have forgotten more.

**Test.** `one_party_that_claims_to_hold_every_snapshot_has_only_a_few_kept` in `coordinator/src/ledger/tests/leftovers.rs`.

**Cost.** None.
