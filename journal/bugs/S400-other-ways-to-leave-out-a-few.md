# S400 (open). In self-service, an optional side, a union or a factor leaves a few patients out of a sum unchecked

**How it shows.** The sum over all patients but one is shown (P55), and the total less that is the one's value:

- after `patients LEFT JOIN (... GROUP BY patient_id HAVING ...) USING (patient_id)`, or a full join, where `HAVING`, or an `IN` on that side, drops that patient;
- after a union in which that patient has only a row with the constant 0, and no single filter leaves out or picks few;
- for `SUM(zip3 * LEAST(birth_year - 1900, 1))`, whose factor is zero for that patient alone.

**Cause.** S360 counts who adds nothing only if the argument `is_chosen` (`policy/src/lineage.rs`). That follows conditions in values and in a join's `ON`, but no filter inside an optional side or an input of a union, and no arithmetic.
The patient still has a row, so the count of those outside the cell finds nobody.

**What is open.** No fix has been tried. To count for every sum would close the class, but would mask sums in which a few patients have a stored NULL or zero.
It gives no more than the [subtraction](../../docs/policy.md#what-it-does-not-stop) of two large cells does.

**Test.** `known_issue_an_optional_side_a_union_or_a_factor_leaves_a_few_out_of_a_sum` in `judge/tests/policy/self_service.rs`.
