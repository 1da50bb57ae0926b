# B4441. A few patients' loss in one group masked that column in every group

- **How it showed.** `SUM(zip3 * LEAST(birth_year - 1900, 1))` by two halves was masked in both, though only one patient of one half loses a value. 2fc72f49 shows the other half.
- **Cause.** 1f1570e3 counted what a cell's own expression loses over all groups. A test's expectation was then changed to match.
- **Fixed** by counting in each group again. A cell depends only on the rows of its own group, so another group's loss tells nothing of it.
- **Tests.** `in_self_service_a_few_who_are_outside_a_large_cell_do_not_take_its_row` has its expectation back, and the oracle counts in each group.
