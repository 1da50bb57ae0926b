# B4. The audit said "tampering" for good after a lost catalog

- **How it showed.** A party lost only the last records of a query whose asking was archived, and `audit --heads` gave exit 4 from then on.
- **Cause.** Restoring went by the asking alone, so nothing was copied and the shortened chain was never excused.
- **Fix.** Those records are in the store too. If both copies are lost, a charge or an ending that the others have is copied.
- **Test.** `nothing_that_a_client_was_told_is_lost_with_all_three_catalogs` in `trefoil/tests/records.rs`, and `a_second_witness_corrects_the_first_once_and_a_lost_ending_comes_back` in `coordinator/src/audit/restore/tests.rs`.
- **Cost.** None beyond [L15](L15-old-catalogs-undo-withdrawals-and-charges.md).
