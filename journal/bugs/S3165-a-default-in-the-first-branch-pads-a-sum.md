# S3165. A default in the first branch pads a sum

**Found by** a model's test of the policy's fixes, on running nodes.

**How it showed.** Under a study, `SUM(CASE WHEN los <= 30 THEN -(dx < 50)::int ELSE charge END)` showed one patient's charge less 400. `SUM(EXTRACT(YEAR FROM day) - 2020)` also rested on one patient.

**Cause.** `policy/src/constants.rs` took only the last branch for such a default, and `lineage.rs` took a difference for an amount.

**Fix.** A choice among constants that a condition makes is a default in any branch. The zeros of a difference are computed zeros, unless it is between two measures, as an age is. A first form, which took every constant column and nearly every difference so, withheld a large count and made a mean age dear.

**Tests.** `computed_zeros_pad_no_sum_under_a_study` and `a_difference_that_is_zero_for_all_but_a_few_pads_no_sum` in `judge/tests/policy/dropped_rows.rs`.
