# B820. A call whose connections kept breaking waited on behind a merge that was stuck

**How it showed.** A store was full, though its test writes passed, and a hospital's connections were cut every 20 s. Its withdrawal had not ended after four minutes (P35).
The fix of [B740](B740-upload-refused-after-there-is-room.md) brought it: before, it got exit 3 after 45 s.

**Cause.** A call is told of a lack of progress once it has waited 30 s, and that was counted for each connection anew.

**Fix.** A call is taken to have waited at least as long as its change has been awaited on any connection, less 30 s (`await_outcome` in `ledger/hospital.rs`).

**Test.** `a_call_whose_connections_keep_breaking_is_told_of_a_merge_that_is_stuck`, in `ledger/tests/preconditions.rs`. On real nodes, the withdrawal above now exits 3 after 75 s.

**Cost.** A party cannot tell such a call from a new one for the same change. So a call that repeats a change which has been awaited for a minute gets no 30 s of its own:
it exits 3 after 15 s if a merge makes no progress, or was given up in the last minute, unless the change is done by then. Any other upload or withdrawal has its 30 s.
