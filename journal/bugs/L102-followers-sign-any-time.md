# L102. Followers signed any time that the proposer chose

**How it showed.** They signed a snapshot that was dated an hour ago, or an hour ahead. All three parties' receipts repeat that time, so a corrupt proposer could date a thief's batch before the
theft, or hide from `status` that uploads had stopped. With a time in the future, a researcher on its side could go on reading the snapshot before as if it were the newest, while its files
lasted. Erasure, holds, tickets and later proposals never went by that time.

**Cause.** Nobody checked it, for fear that one wrong clock would stop uploads ([X26](X26-time-breaks-batches.md)).

**Fix.** The time is chosen at the signing, as the middle one of the three clocks. A follower signs if its own clock or the other follower's is within five minutes of it. Times need not grow, so
nothing is left of a jump once the clocks are set.

**Test.** `a_follower_signs_no_time_that_only_the_proposer_vouches_for` and `one_wrong_clock_neither_stops_an_upload_nor_dates_it` in `coordinator/src/ledger/tests/leftovers.rs`.

**Cost.** One more round trip for each snapshot, and the protocol changes. Uploads exit 3 while the proposer's clock lies between the other two, more than five minutes from both.
