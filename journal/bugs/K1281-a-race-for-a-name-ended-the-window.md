# K1281. Two contents under one name ended an upload window

**How it showed.** `scripts/promises/run --seed 12817 --keys --faults window` broke P84: a merge began while the window was open and hospitals were missing. It cost a merge, and no row.

**Cause.** An entry takes one change for each name. The proposer took "some change is left out" to mean "the entry is full", and a full entry waits for nothing.

**Fix.** It compares the chosen changes with the number of names (`gather` in `coordinator/src/ledger/proposer.rs`).

**Test.** `two_contents_under_one_name_do_not_end_the_window`.
