# B2518. steward release exits 2, and yet releases

**Found by** a model's review of the policy, on running nodes.

**How it showed.** A party that had lost its disks knew no such result, while the other two released it.

**Cause.** A release did not wait for lost tickets to be restored.

**Fix.** A party restores its tickets before it says that it has no such result.

**Test.** `a_result_is_released_after_a_slip_of_the_steward_and_a_lost_ticket` in `trefoil/tests/stewards.rs`. Without the fix it races with the restoring at a start.
