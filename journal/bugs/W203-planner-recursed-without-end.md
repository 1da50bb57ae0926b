# W203. A subquery that compared two quotients crashed the planner

**How it showed.** `WHERE EXISTS (SELECT 1 FROM b WHERE b.x / b.n > a.x / a.n)` overflowed the planner's stack.

**Cause.** The join is done by the greatest `b.x / b.n`. Since that can fail, it is taken only of the rows that have a match, which is the same join with its sides exchanged.

**Fix.** That second join leaves out the terms that can fail (`plan/src/general/summary.rs`).

**Test.** `a_subquery_may_compare_two_values_that_can_fail`, in `judge/tests/planner.rs`.

**Cost.** None.
