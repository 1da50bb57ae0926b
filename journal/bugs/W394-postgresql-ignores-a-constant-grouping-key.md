# W394 (no bug of ours): PostgreSQL does not sort by a grouping key that it takes for constant

**How it showed.** In `... WHERE id = 1 GROUP BY ROLLUP (id, n) ORDER BY id DESC, n`, we put the total first, and PostgreSQL does not. The same holds for a key that is a literal, of which
`DISTINCT` there also drops the NULL.

**Cause.** PostgreSQL's planner drops a sort key that equals a constant, and forgets that a grouping set makes it NULL. Its rows are then not in the order that the query asks for.
With the groups in a subquery and the `ORDER BY` outside, its answer for the literal is ours. The judge's generator writes it so. We keep the order that was asked for.

**Test.** `postgresql_ignores_the_order_of_a_grouping_key_that_it_takes_for_constant`, in `judge/tests/behaviour.rs`.
