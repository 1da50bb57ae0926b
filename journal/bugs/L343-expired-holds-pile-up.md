# L343. Expired holds piled up in one record

**How it showed.** By attacking the fix of [L300](L300-a-hold-ends-because-another-party-lacks-it.md), after which not even the other parties' word removed them. Each hold that ran out stayed for ten years, in the one record of all holds.
At about 20,000 that is more than etcd takes, and nobody could have kept or released a snapshot any more. Ten researchers who keep each night's snapshot for a day get there in under six years (P79).

**Cause.** They are remembered in case it was only the clock that had jumped ([L14](L14-kept-snapshots-lost-with-catalogs.md)), and nothing bounded their number.

**Fix.** With each change of a researcher's, a party keeps only as many of their expired holds as can be in force at once, those that ended last.

**Test.** `holds_that_have_run_out_do_not_pile_up` in `coordinator/src/ledger/retained/attacks.rs`. It measures the record; no test runs this on etcd.

**Cost.** None.

Holds are [certified records](../certified-records.md) now. The test of this case is marked L343 in `coordinator/src/records/tests`.
