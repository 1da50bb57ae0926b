# X71. A proposer filled the disks with merges that it never committed

**How it showed.** Each order that it kept asking about left a whole timeline at every party. So did each new run of one order that had been signed.

**Cause.** Only signed orders were counted.

**Fix.** A third merge for one number calls off the oldest. A coordinator runs each job of a merge eight times at most.

**Test.** `merges_that_the_proposer_never_has_signed_do_not_pile_up` and `nor_do_the_runs_of_one_merge_that_it_has_had_signed` in `coordinator/src/ledger/tests/leftovers.rs`.

**Cost.** The bound is wide: four folders of eight runs each. It all goes with the next entry.
