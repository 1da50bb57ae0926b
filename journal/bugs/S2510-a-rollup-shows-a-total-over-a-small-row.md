# S2510. A ROLLUP shows a total over a small row

**Found by** a model's review of the policy, on running nodes.

**How it showed.** One self-service answer had 59 survivors and a subtotal of 60.

**Cause.** Grouping sets reach the policy as a union of unrelated aggregates.

**Fix.** `policy/src/subtotals.rs` finds the inputs that have NULL for another's key, and masks their cells by the smallest row that they sum up. A key that the query does not read is gone by then, so its total is still a cell of its own.

**Test.** `a_subtotal_rests_on_the_smallest_row_that_it_sums_up` in `judge/tests/policy/dropped_rows.rs`.
