# W331. In self-service, an outer join masked a large cell that had nobody outside it

**How it showed.** With suppression, the 29 women of `a LEFT JOIN (... WHERE sex = 'F' GROUP BY sex)` were masked, and so was the same count as a scalar subquery.

**Cause.** A complement that is empty had a support of NULL. After an outer join that passes for no match, which must look like a few.

**Fix.** Its support is the least cell (`unless_nobody` in `policy/src/complements.rs`).

**Test.** `an_outer_join_masks_no_cell_for_having_nobody_outside_it` in `judge/tests/policy/outer_joins.rs`.

**Cost.** None.
