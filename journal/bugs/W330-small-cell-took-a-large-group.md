# W330. Under a study, one small row took away a group of cells that had a large one

**How it showed.** With suppression, unite the counts by sex with a row whose key is a small cell, and group by sex: the men were missing. So was a row of a list that is united with counts to fill in zeros.
The gap also showed the small row's key.

**Cause.** Each support of a group was the largest among its rows. A row that needs none has NULL there, so the small row's was the only one.

**Fix.** A group is shown if any of its rows could be (`unless_shown` in `policy/src/cells.rs`). Its cells keep their own supports.

**Test.** `a_small_cell_takes_no_group_away_that_has_a_large_row` in `judge/tests/policy/outer_joins.rs`, and `a_small_cell_takes_no_row_from_a_list_and_changes_no_number` in `channels.rs`, which found it.

**Cost.** Two more aggregates of the cells.
