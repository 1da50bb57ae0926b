# W13: "division by zero" from a value that no row had

**How it showed.** `SUM(m.days_supply / e.length_of_stay)` over a join failed although no stay was 0 days long, even inside a `CASE`.

**Cause.** The rule "one scan for each value" put each value of the domain in the column's place, 0 too, and the quotient was then computed on all rows of the other table.

**Fix.** A case puts its constants under an operator only if that then cannot fail. If some case is left with one that can, the rule does not apply.

**Test.** `a_value_that_no_row_has_raises_no_error`, in `judge/tests/planner.rs`.

**Cost.** A quotient of two joined rows' columns, with a divisor whose domain has a zero, takes a join by sorting, which lists pairs under `join_rows`.
