# L204. A hold on a dropped snapshot did not come back from one party

**How it showed.** By attacking the fix of [L73](L73-hold-passes-to-another-snapshot.md). After `--accept-loss`, two parties lost their records, and later the third. `query --snapshot 2` then answered from the
new snapshot of that number, though the hold had not ended.

**Cause.** The researcher's signature has only the number, so a party takes it only for a snapshot in its log.

**Fix.** The parties countersign such a hold, as for [L120](L120-what-an-earlier-release-left-unsigned.md).

**Test.** `and_one_that_keeps_a_dropped_snapshot_s_number_from_being_read` in `coordinator/src/ledger/retained/countersigned.rs`.

**Cost.** None.

Holds are [certified records](../certified-records.md) now. The test of this case is marked L204 in `coordinator/src/records/tests`.
