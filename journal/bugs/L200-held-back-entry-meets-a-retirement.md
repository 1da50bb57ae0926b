# L200. An entry that was held back across a key's retirement stopped one follower

**How it showed.** Party 0 held the signed snapshot 2 back while a key was retired at 2. It had party 2 begin a merge onto snapshot 1, and then showed the entry. Party 1 stored it. Party 2 refused it
as forged, and the network stood still until the key was retired at another number.

**Cause.** The first fix of [L100](L100-retired-key-comes-back-after-a-loss.md) judged an entry by a note that each party made for itself, at the proposer's word.

**Fix.** The signatures themselves say whether they were made after the retirement. So parties with one network file judge every entry alike. The note is gone.

**Test.** `an_entry_that_was_held_back_across_a_key_s_retirement_is_taken_by_both_followers` in `coordinator/src/ledger/tests/log/held_back.rs`.

**Cost.** The protocol changes. While the log is shorter than a retirement's number, an entry takes three parties that agree on the keys in force. `signed/retirements` is no longer read.
