# W146 (open). A small cell in the order of a window leaves its row out, as it would in `ORDER BY`

**How it shows.** With suppression, `SELECT sex, RANK() OVER (ORDER BY COUNT(*) FILTER (WHERE rare)) ... GROUP BY 1` has no row for a large group with a few rare patients.
With `ORDER BY sex` it has the row, and the rank is masked.

**Cause.** An answer without `ORDER BY` comes in the order of its last window, as PostgreSQL's does. The small cell then decides the row's place.

**Considered, and not built.** The policy could drop an order that the query has not asked for. The tree does not say which those are, and the rows would come in another order than PostgreSQL's.

**Test.** `known_issue_the_order_of_a_window_leaves_a_row_out` in `judge/tests/policy/approved.rs`.
