# S251. In self-service, the first row of a page was one patient's value

**How it showed.** With suppression, `SELECT g FROM generate_series(229, 233) g FULL JOIN (one patient's area) ON zip3 = g LIMIT 1` gave 231, that patient's area.

**Cause.** Where a join has repeated cells, the policy takes the page itself, to see who is behind it. That sort had only the query's keys, so rows that tied came as the join had left them: the matched one first.

**Fix.** Its order goes on through the columns of the answer, as they are masked (`policy/src/answer.rs`).

**Test.** `a_small_cell_does_not_decide_which_of_the_rows_that_tie_are_on_a_page` in `judge/tests/policy/outer_joins.rs`.

**Cost.** A wider key in that sort of cells.
