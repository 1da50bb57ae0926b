# W152. Under a study, a small subquery hid the other inputs of a union

**How it showed.** In `SELECT MAX(x + (SELECT ... one patient)) ... UNION ALL SELECT COUNT(*) FROM patients`, both cells were masked.

**Cause.** W144 follows a subquery to the columns that it feeds, and a column of a union is one for all its inputs.

**Fix.** Where a union's rows are those of the answer, each input rests on its own subqueries before it is united.

**Test.** `a_small_subquery_masks_no_other_input_of_a_union` in `judge/tests/policy/approved.rs`.

**Cost.** None.
