# X2119. `--wait` hung when a rewrite was blocked

- **Found by.** A model's review of the ledger.
- **How it showed.** With a dead worker it never ended.
- **Cause.** The wait had no ground on which to fail.
- **Fix.** Each party ends it without workers, after repeated failures, or when nothing gets on.
- **Test.** `a_wait_for_a_rewrite_fails_without_a_worker` in `coordinator/src/ledger/tests/erasure.rs`, and the test in `ledger/erasure/proof.rs`.
