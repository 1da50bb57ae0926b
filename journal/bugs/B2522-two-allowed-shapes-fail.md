# B2522. Two shapes that the policy's page allows fail

**Found by** a model's review of the policy, on running nodes.

**How it showed.** `HAVING COUNT(DISTINCT patient) >= 11` failed after an outer join, and with a few patients outside the group. Self-service refused to group by the patient after a full join.

**Cause.** The exemption knew only a bare count, and only its own support. A full join's merged key was not known to have a value.

**Fix.** The exemption sees through the join's `COALESCE`, and covers those outside a group. A merged key is never NULL if neither side's is.

**Test.** `having_enough_patients_never_fails_for_a_small_count` and `the_merged_key_of_a_full_join_is_the_patient` in `judge/tests/policy/dropped_rows.rs`.
