# S4185 (open in part). Another group's losses hide the one patient who loses a value

- **Found by** a model's test on running nodes. 2fc72f49 does the same.
- **How it shows.** `SELECT ward % 2, SUM(charge) FROM visits WHERE charge > 0 AND ward <> 15 AND (ward = 1 OR charge > 30) GROUP BY 1` shows 2,060 for the odd wards. Their plain sum is 2,837, and the difference is the charge of the only visit to ward 15.
- **Cause.** The patients who lose a value are counted over all groups, and many lose one in the even wards. docs/policy.md states this limit.
- **Fixed** for a cell's own `FILTER` and expression, which are counted in each group again.
- **Open** for conditions below the grouping, where a dropped row has no group yet. [Lost values](../lost-values.md#counting-in-each-group) has the rule that was tried, and its cost.
- **Tests.** `another_group_s_losses_hide_no_patient_who_loses_a_value_within_a_cell` and `known_issue_another_group_s_losses_hide_the_one_patient_who_loses_a_value`, in `judge/tests/policy/dropped_rows.rs`.
