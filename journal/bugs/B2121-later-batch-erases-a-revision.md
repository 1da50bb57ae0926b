# B2121. Withdrawing a batch that a snapshot never had erased its revision

**Found by** a model's review of the ledger.

**How it showed.** The revision was made again under a new number, and its saved tables were erased.

**Cause.** `History::erasure_of` went by the revision's number, and not by its origin's.

**Fix.** Entries of stored format 3 go by the origin, also for a later hospital's list. The sweep judges a revision apart from the timelines that its entry repeats.

**Test.** `a_revision_outlasts_all_that_a_later_hospital_takes_back` in `trefoil/tests/list_reach.rs`, and `a_revision_outlasts_the_withdrawal_of_a_later_batch` in `trefoil/tests/backup/disasters.rs`.
