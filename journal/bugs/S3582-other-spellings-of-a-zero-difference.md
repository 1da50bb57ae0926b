# S3582. Other spellings of a zero difference pad a sum

**Found by** a model's test of the fix of S3165.

**How it showed.** Under a study, a sum over `-1 * year + 2020`, or over each patient's `MAX(day) - MIN(day)`, gave one patient's value.

**Cause.** `policy/src/lineage.rs` took both for amounts, whose zeros contribute.

**Fix.** A negative factor, or a difference of two values of one stored column, makes no amount.

**Test.** `a_difference_that_is_zero_for_all_but_a_few_pads_no_sum` and `days_that_are_zero_for_all_but_a_few_pad_no_sum` in `judge/tests/policy/dropped_rows.rs`.
