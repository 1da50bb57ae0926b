# S5720 (open). A branch of a union brings one patient's value into a sum

- **Found by** a model that tested the fix of [S5301](S5301-person-time-showed-one-patient-s-days.md).
- **How it shows.** In self-service, `SUM(charge)` over `SELECT charge FROM visits WHERE rare UNION ALL SELECT charge FROM visits` is shown although one patient is in the first branch. Less the plain sum, it is that patient's charge.
  docs/policy.md says that a cell is small if only 1 to 10 patients bring one of its values in.
- **Cause,** by the policy's README. That rule knows the alternatives of `CASE`, `COALESCE`, `LEAST` and `GREATEST`, and not the branches of a union.
- **A fix** is to count the patients of each branch. It would not keep the charge from a determined researcher: `WHERE rare OR common` less `WHERE common` tells it too, and that is [the subtraction of two large cells](../../docs/policy.md#what-it-does-not-stop).
- **Test.** `known_issue_a_branch_of_a_union_brings_in_one_patient_s_value` in `judge/tests/policy/dropped_rows.rs`.
