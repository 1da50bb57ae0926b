# L341. After one request with the largest stamp, no release was stored

**How it showed.** By attacking the fix of [L300](L300-a-hold-ends-because-another-party-lacks-it.md). Somebody with a researcher's key sent one request whose stamp was 2^64 - 1. From then on, and with any new key too,
`snapshots release` exited 0 and the hold stayed (P42).

**Cause.** The stamp could not grow any more. Two copies with the same stamp are merged into one with the holds of both, and a write is such a merge.

**Fix.** A stamp over 2^62 is refused, and proves nothing when another party passes it on. That of an undoing or of an earlier release is cut down to it. The bound is fixed, so that no wrong clock refuses a request.

**Test.** `no_stamp_is_so_late_that_no_release_could_follow_it` in `coordinator/src/ledger/retained/attacks.rs`.

**Cost.** None.

Holds are [certified records](../certified-records.md) now. The test of this case is marked L341 in `coordinator/src/records/tests`.
