# B8. A kept timeline that both holders had lost gave exit 3 for good

**How it showed.** Each query on it took 27 s to exit 3, and `status` said nothing.

**Cause.** Only the newest timeline is made anew, and nothing remembered the loss of another.

**Fix.** Queries on it are refused with exit 2, and `status` names it. A party goes on looking, so a backup brings it back. It cannot be merged anew, since its entry commits to the very shares.

**Test.** `a_kept_snapshot_that_is_lost_is_refused_and_named` in `coordinator/src/ledger/tests/losses.rs`.

**Cost.** A new refusal.
