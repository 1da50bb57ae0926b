# T6223. The storm of merges "with cuts" had next to none

- **Found by** a model, by reading.
- **Cause.** Cuts came to follow the time at risk. The merges of `every_merge_with_cuts_ends_whatever_fails` take a second, so they had none, and nothing asserted that they had. Cuts met random faults in 4 seeds, where they had met them in 40.
  `a_slow_worker_and_then_a_lost_one_do_not_hurry_a_merge` allowed eight cuts, where it now takes one.
- **Fix.** The old storm stays, under a true name. Two new ones have 40 seeds each, with slow and failing writes: small merges, also beside silent workers, and merges of minutes. Each asserts that every merge has stored something. The other test names its one cut.
- **What they found.** [B6601](B6601-a-job-that-shrank-dropped-settled-outputs.md).
