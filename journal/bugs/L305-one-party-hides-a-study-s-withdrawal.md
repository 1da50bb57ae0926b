# L305. One party could hide a study's withdrawal once its steward had left

**How it showed.** By attacking the fix of [L202](L202-withdrawal-leaves-with-its-steward.md). Party 2 did not show such a withdrawal, so party 0 never learnt it again after a loss. Once party 1 had lost its records too, no honest party
refused the study (P58). Two losses at once and a third later did the same.

**Cause.** It took two witnesses, since no key that is still believed had signed it.

**Fix.** Each party countersigns such a withdrawal, and the other two keep that signature, as for holds and audit records ([L120](L120-what-an-earlier-release-left-unsigned.md)). A party takes its own word back from either.

**Test.** `and_if_only_one_other_party_is_a_witness` and `but_that_party_can_withdraw_no_study_in_another_s_name` in `coordinator/src/tests/confirmations.rs`.

**Cost.** The protocol changes. Two small records for each such study.
