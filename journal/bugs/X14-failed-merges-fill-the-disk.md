# X14. Merges that failed at the signing filled the disk for good

**How it showed.** While one party signed wrongly, each upload left a whole timeline at the others. Then there was no room for the merge that would have freed them.

**Cause.** A signed timeline went only when its number was taken, and only a merge could take it.

**Fix.** A party signs for at most two timelines of one number. When it refuses a third, lacks room, or has kept leftovers for five minutes, it asks the proposer for an empty entry, which needs no room.

**Test.** `merges_that_fail_at_the_signing_do_not_pile_up` and `what_was_signed_and_never_committed_goes_with_an_empty_entry` in `coordinator/src/ledger/tests/log/held_back.rs`.

**Cost.** Snapshots that change nothing. A corrupt party can have one made every few minutes, and one after each merge that it makes fail.
