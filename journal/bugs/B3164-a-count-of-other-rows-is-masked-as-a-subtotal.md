# B3164. A count of other rows is masked as a subtotal

**Found by** a model's test of the policy's fixes, on running nodes.

**How it showed.** Counts by ward, one of them small, were united with `SELECT NULL, COUNT(*)` of another table, or of the dead. That cell was masked.

**Cause.** The fix of S2510 knew a subtotal by its NULLs alone.

**Fix.** In `policy/src/subtotals.rs`, an input is no subtotal if the finer one does not read its first table, or a column that filters it. Ordering by a masked subtotal still fails, by rule 4.

**Test.** `a_count_of_other_rows_is_no_subtotal` in `judge/tests/policy/dropped_rows.rs`.
