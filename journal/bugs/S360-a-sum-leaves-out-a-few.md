# S360. In self-service, an earlier condition left a few patients out of a sum unchecked

**How it showed.** `SUM(CASE WHEN NOT one THEN x END)` was masked, but the same sum was shown (P55) with the `CASE` in a subquery, with `x * (NOT one)::integer`, with a `FILTER` for each patient,
or with `NOT one` in the condition of a left join or a correlated subquery.

**Cause.** The complement was counted only if the aggregate's argument was itself the choice. [S300](S300-conditions-leave-out-a-few.md) counts who has rows, and these patients have.

**Fix.** A value that a condition has chosen is followed to the aggregate (`is_chosen` in `policy/src/lineage.rs`). The cell is small if a few patients of its group add nothing to it (`passed_over` in `complements.rs`).
A stored NULL or zero is no condition, and masks nothing.

**Test.** `no_earlier_condition_leaves_a_few_out_of_a_sum` in `judge/tests/policy/self_service.rs`.
`a_default_with_more_digits_that_one_patient_needs_hides_no_mean` had made its one NULL with such a condition. It now stores that NULL, and asks that the other spelling be masked.

**Cost.** One more count for such a sum or mean, which is masked if 1 to 10 of its group's patients have no term but NULL or zero.
[S400](S400-other-ways-to-leave-out-a-few.md) has replaced `is_chosen`, which missed many spellings.
