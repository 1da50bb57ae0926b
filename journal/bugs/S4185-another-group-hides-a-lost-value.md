# S4185 (a limit of the design). Another group's losses hide the one patient who loses a value

- **Found by** a model's test on running nodes. 2fc72f49 does the same.
- **How it shows.** `SELECT ward % 2, SUM(charge) FROM visits WHERE charge > 0 AND ward <> 15 AND (ward = 1 OR charge > 30) GROUP BY 1` shows 2,060 for the odd wards. Their plain sum is 2,837, and the difference is the charge of the only visit to ward 15.
- **Cause.** The patients who lose a value are counted over all groups, and many lose one in the even wards. docs/policy.md states this limit.
- **Fixed** for a cell's own `FILTER` and expression, which are counted in each group again.
- **Not fixed** for conditions below the grouping, where a dropped row has no group yet. It is the subtraction of two large cells, which exact answers allow.
  The same charge is the difference of two queries with no groups at all, whose conditions each take many patients' values. So a rule for groups would keep it from nobody. [Lost values](../lost-values.md#counting-in-each-group) has the rule and the allow-list that were tried, with their costs.
- **Tests.** `another_group_s_losses_hide_no_patient_who_loses_a_value_within_a_cell`, `known_issue_another_group_s_losses_hide_the_one_patient_who_loses_a_value` and `known_issue_two_large_cells_of_one_group_differ_by_one_patient`, in `judge/tests/policy/dropped_rows.rs`.
