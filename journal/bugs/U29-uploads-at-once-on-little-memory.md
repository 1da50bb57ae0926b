# U29 (open in part). Once, 21 of 36 uploads at once were not acknowledged

- **Found by** a model, with 256 MiB for each party ([the run](../years.md)). No log was kept.
- **Tried again** with 2 million rows and two workers of 128 MiB a party, on four cores of a busy machine. All 36 were acknowledged in 143 s, and a worker peaked at 467 MiB.
- **Cause.** Unknown. Workers then took [several times their memory](U25-workers-passed-their-memory.md), which may have been it. No test shows the bug, since it has never been repeated.
- The other events that were seen once under this number are in the files of the runs that saw them.
