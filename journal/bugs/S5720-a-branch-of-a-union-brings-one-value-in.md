# S5720. A branch of a union brought one patient's value into a sum

- **Found by** a model that tested the fix of [S5301](S5301-person-time-showed-one-patient-s-days.md).
- **How it showed.** In self-service, `SUM(charge)` over `SELECT charge FROM visits WHERE rare UNION ALL SELECT charge FROM visits` was shown although one patient is in the first branch. Less the plain sum, it is that patient's charge.
  So were a count of rows, a sum of each patient's totals, a `LAG`, and a join to a union that has one patient twice.
- **Cause.** The policy knew the alternatives of `CASE`, `COALESCE`, `LEAST` and `GREATEST`, and not the branches of a union.
- **Fix.** Each row carries a flag for each branch, and each cell counts the patients who add something to it from each. [Branches and matches](../branches-and-matches.md) has the costs.
- **Tests.** `no_branch_of_a_union_brings_in_one_patient_s_value` in `judge/tests/policy/dropped_rows.rs`, and `judge/tests/policy/matches.rs`. They fail without the fix.
