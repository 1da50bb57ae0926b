# S2506. One query with a list reads one patient's value

**Found by** a model's review of the policy, on running nodes.

**How it showed.** Counts along `generate_series` fell by one at a chosen patient's ZIP code.

**Cause.** Each cell was checked alone, though the groups of a list share their patients.

**Fix.** `policy/src/lists.rs` masks the cells unless 11 patients share each course along the list. A first version compared only each patient's first value, last value and number of values, which decoys could match.
Cells that a query writes out one by one can still be subtracted, as docs/policy.md says. A course has numbers of rows, and not the amounts of a sum.

**Test.** `no_cells_along_a_list_step_at_one_patients_value` and `others_who_come_and_go_along_a_list_do_not_cover_for_one_patient` in `judge/tests/policy/mixed_rows.rs`.
