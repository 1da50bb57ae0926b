# L2105. A rewrite deleted shares before any store had its entry

- **Found by.** A model's tests under faults.
- **How it showed.** The stores could not write the log, the catalogs were lost, and so was the batch.
- **Cause.** Receipts waited for the second copy of an entry, and deletions did not.
- **Fix.** Raw shares go only by entries up to `Log::last_in_store`, also after a replacement or a withdrawal.
- **Test.** `a_batch_s_old_shares_stay_until_the_store_has_the_entry_of_the_new_ones` in `coordinator/src/ledger/tests/erasure.rs`.
