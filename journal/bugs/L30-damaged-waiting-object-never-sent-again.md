# L30. A waiting object that was damaged at both holders was never asked for again

**How it showed.** Found by reading. Each resumed try at the upload failed.

**Cause.** A party looked only at the header to see whether it lacked an object.

**Fix.** It also asks for the objects that a read has found to be lost.

**Test.** `a_waiting_object_whose_planes_are_damaged_at_both_holders_is_sent_again` in `coordinator/src/ledger/tests/losses.rs`.

**Cost.** None.
