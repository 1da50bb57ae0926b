# X12. Two batches with lost shares could not be withdrawn

**How it showed.** Each withdrawal failed after two minutes, since its merge needed the other batch.

**Cause.** They were proposed one at a time, and each was dropped when it failed.

**Fix.** A merge looks for its inputs first. Withdrawals stay pending until every lost batch is back or among them, and then go together. Meanwhile the hospital gets exit 3 with the names, and uploads go on. A hospital can also send its batch again (L11).

**Test.** `the_withdrawal_of_a_lost_batch_waits_for_that_of_the_other` in `coordinator/src/ledger/tests/losses.rs`.

**Cost.** A withdrawal that has exited 3 may take effect within the next hour. One entry takes at most 1,024; beyond that, lost batches have to be sent again.
