# L1231. A revoked key ended a lease through a party's old disk

**How it showed.** In a review, before any release. A party started from a backup that lacked a revocation, and the corrupt party showed it an ending under that key.
It voted, and the two votes convinced the third party. The confirmed lease ended at both, which lets its snapshot be deleted.

**Cause.** Records and revocations were caught up side by side, so a key could be judged by the old disk's list.

**Fix.** After a start no key is in force, and no comparison counts, until both other parties have said which keys are revoked. Certificates are taken meanwhile.
So `one_party_cannot_hide_a_release_from_another_that_has_missed_it` now has its third party give that list. Without it, the party that has restarted serves nobody.

**Test.** `a_revoked_key_ends_nothing_at_a_party_whose_disk_is_older_than_the_revocation` in `coordinator/src/records/tests/one_liar.rs`.

The comparison of audit logs had the same gap. Its test is `a_party_that_has_yet_to_hear_the_revocations_copies_only_what_has_votes`. In `made_up_queries_that_an_honest_party_has_copied_do_not_crowd_out_its_own`, too, the silent party now says which keys are revoked.
