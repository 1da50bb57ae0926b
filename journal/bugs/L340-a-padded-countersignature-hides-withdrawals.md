# L340. One party could have another store a withdrawal of any size

**How it showed.** By attacking the fix of [L305](L305-one-party-hides-a-study-s-withdrawal.md). Party 2 countersigned a true study's withdrawal with a megabyte in place of the steward's signature, and party 0 kept it
for good. It may have 256 MiB. Two such are more than one answer holds, so party 1 would have learnt no withdrawal from party 0 after a loss (P58).

**Cause.** Nobody can check the signature of a steward who has left, and nothing bounded its length.

**Fix.** A party keeps another's countersignature only if that withdrawal is no longer than its own copy.

**Test.** `nor_can_it_have_another_keep_a_padded_withdrawal` in `coordinator/src/tests/confirmations.rs`.

**Cost.** None.
