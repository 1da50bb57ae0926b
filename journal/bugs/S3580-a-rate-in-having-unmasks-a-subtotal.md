# S3580. A rate in HAVING, or an unread key, unmasks a subtotal

**Found by** a model's test of the fix of S3161.

**How it showed.** Self-service gave both 59 and the subtotal 60, if `HAVING` divided or the finer key was not selected.

**Cause.** The policy did not know the subtotal for one. A filter hid its NULL keys, and the policy's own windows hid the aggregate whose keys it counts.

**Fix.** `constants.rs` and `subtotals.rs` look through both.

**Test.** `a_rate_in_having_unmasks_no_subtotal` and `a_subtotal_is_masked_whatever_the_query_reads_of_its_groups` in `judge/tests/policy/dropped_rows.rs`.
