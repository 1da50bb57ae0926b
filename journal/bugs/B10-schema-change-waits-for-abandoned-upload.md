# B10. A failed change of the schema waited an hour for an abandoned upload

**How it showed.** Two minutes after a store was mended, the change had not been tried again.

**Cause.** The next try waited for every batch that had reached the proposer, even one that had not reached all three.

**Fix.** Only what all three have admitted goes first, and for a minute at most.

**Test.** `a_change_that_has_failed_does_not_wait_for_an_upload_that_was_given_up` in `coordinator/src/ledger/tests/schemas.rs`.

**Cost.** None.
