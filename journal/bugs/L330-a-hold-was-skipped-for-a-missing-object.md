# L330. A hold did not come back to two parties that lacked an object of its timeline

**How it showed.** In the check of promises (P41). Two parties went back to backups from before a hold, and each lacked one object that the third had. `query --snapshot` then exited 2 for good.

**Cause.** A signed hold was granted again only if no object was missing, so that one party could not bring back a hold on a deleted snapshot. The researcher's next change then made it an old one.

**Fix.** A snapshot counts as deleted only if nothing is left of one of its folders, which is how deletion works. Otherwise the hold is granted at once, and a scrub repairs the rest.
If both parties have nothing left of a folder, the share that they have in common is lost anyway. `snapshots keep`, on a snapshot that only one party holds, now repairs first too (`ledger/retained.rs`).

**Test.** `a_hold_comes_back_to_two_parties_that_must_repair_its_timeline` in `trefoil/tests/records.rs`.

**Cost.** None.
