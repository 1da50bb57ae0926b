# S4185 (open). Another group's losses hide the one patient who loses a value

- **Found by** a model's test on running nodes. 2fc72f49 does the same.
- **How it shows.** `SELECT ward % 2, SUM(charge) FILTER (WHERE charge > 0 AND ward <> 15 AND (ward = 1 OR charge > 30)) FROM visits GROUP BY 1` shows 2,060 for the odd wards. Their plain sum is 2,837, and the difference is the charge of the only visit to ward 15. The same condition in `WHERE` does it too.
- **Cause.** The patients who lose a value are counted over all groups, and many lose one in the even wards. docs/policy.md states this limit.
- **The other side.** A loss by a few in one group masks that cell in every group, also where nobody loses anything.
- **Open.** A count in each group would cure both for a cell's own expression. [Lost values](../lost-values.md) says why it was dropped.
- **Test.** `known_issue_another_group_s_losses_hide_the_one_patient_who_loses_a_value` in `judge/tests/policy/dropped_rows.rs`.
