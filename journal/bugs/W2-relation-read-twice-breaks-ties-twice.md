# W2: a relation that was read twice broke its ties in two ways

**How it showed.** Of the 100 rows of a CTE with a `LIMIT`, 73 had a patient who was in that CTE. A `ROLLUP` did not add up to its total. A numbered CTE lost one row and had another twice.

**Cause.** CTEs, grouping sets and subqueries are copied. Each copy is pruned to its own columns and planned by itself, and the methods meet peers in different orders.

**Fix.** `sql/src/ties` runs before anything is pruned. It knows the copies of a `LIMIT` or a window by where their columns come from, and lengthens
the order of each by every column that is read of any of them. Rows that still tie are alike, so all methods agree. Ranks and `RANGE` frames keep their peers, and a window that reads an earlier one meets peers in its order.
The one rule that copies later, a count as an `EXISTS`, leaves a relation with open ties alone. To compute such a relation once was no way out: the policy needs a copy for each use.

**Test.** `a_window_that_is_read_twice_breaks_its_ties_once`, `a_limit_that_is_read_twice_keeps_the_same_rows` (150,000 rows) and
`random_relations_that_are_read_twice_have_one_value`, in `judge/tests/planner.rs`; `judge random --class ties`.

**Cost.** Only for a relation with open ties that is read twice: 3 gates a row for each bit that is read of a first row, and for `LAG` and the like up to a sort within each key (1,500 or more).
Two subqueries with the same order and first function are taken for copies.
