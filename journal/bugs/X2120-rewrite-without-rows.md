# X2120. A rewrite failed for ever in a network without rows

- **Found by.** A model's review of the ledger.
- **How it showed.** `--wait` hung when only a batch of deletions was left.
- **Cause.** Shuffles take their seeds from a timeline, and there was none.
- **Fix.** Such a rewrite sorts without shuffles.
- **Test.** `patients_are_erased_in_a_network_without_rows` in `coordinator/src/ledger/tests/erasure.rs`.
