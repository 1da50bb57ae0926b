# B6500 (open). While the newest timeline is lost, `status` blames healthy workers

- **Found by** a model, in [the run with faults at full size](../faults-at-full-size.md). 0.4.0 has it too.
- **How it shows.** After the restore of two parties, `status` says of each of their workers that it "keeps failing its tasks". It prints the true cause too.
- **Cause.** Its own test query reads the lost timeline, and each failure counts against the worker that met it. No fix has been tried.
- **Test.** None yet.
