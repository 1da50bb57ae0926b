# L202. A study's withdrawal was lost once its steward had left

**How it showed.** By attacking the fix of [L130](L130-thiefs-release-holds-again.md). One steward had approved a study, and another had withdrawn it and left the network file. A party that then lost its disks never
learnt of the withdrawal again. After all three had, in turn, the approval would hold.

**Cause.** A party took a withdrawal from the others only with the signature of a present steward.

**Fix.** It also takes one that both others show. One party alone can still add none.

**Test.** `a_study_stays_withdrawn_through_losses_in_turn_after_its_steward_has_left` in `coordinator/src/tests/confirmations.rs`.

**Cost.** None. Such a withdrawal took two witnesses until [L305](L305-one-party-hides-a-study-s-withdrawal.md).
