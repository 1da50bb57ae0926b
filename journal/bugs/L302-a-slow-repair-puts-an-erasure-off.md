# L302. One party could put an erasure off by drawing out a repair

**How it showed.** By attacking the fix of [L201](L201-an-alarm-or-a-restart-puts-an-erasure-off.md). Party 1 had lost an object, and party 2 never lent it. A batch was withdrawn meanwhile, and party 1 kept it until that call
ended. Bytes in transit do not count against a call, so a party can make it last. Another party may put an erasure off by a minute at most.

**Cause.** A scrub, a receipt, a merge, a self-test and a request for a snapshot by its number all pin the newest snapshot while they wait for another party. Each such pin counted as a query's, and had no end.

**Fix.** Only a query's pin puts an erasure off for longer than a minute.

**Test.** `nor_by_drawing_out_a_repair_that_began_before_the_withdrawal` in `coordinator/src/ledger/tests/deletion.rs`.

**Cost.** Such work can fail, if it takes over a minute and a batch of its snapshot is withdrawn meanwhile.
