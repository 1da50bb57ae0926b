# S5544. The shares of dropped snapshots outlasted an erasure

**Found by** a model that tested real processes.

**How it showed.** After `log resolve --accept-loss`, `--wait` exited 0 while a dropped upload and a dropped timeline still had the patient.

**Cause.** The search suspected no folder that the log lacks, and those were deleted only after an hour.

**Fix.** They are treated as [interrupted uploads](U3-an-interrupted-upload-outlasted-an-erasure.md) are.

**Test.** `no_dropped_snapshot_outlasts_an_erasure` in `coordinator/src/ledger/tests/erasure.rs`.
