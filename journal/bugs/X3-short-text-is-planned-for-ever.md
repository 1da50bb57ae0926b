# X3. A short text was planned for ever, and two researchers stopped everybody

**How it showed.** Forty nested `POSITION(`, CTEs inside `LIMIT`, a long constant `LIKE`, or `SELECT *, *, *` eight deep. The thread kept
its turn when its client had gone.

**Cause.** A thread cannot be stopped, and the wait for a turn had no end.

**Fix.** The child process of X1 ends with its query or its parent, or after 60 s of a processor. Expensive texts queue for one turn, and
cheap ones pass them. A wait ends in exit 3 after 45 s. `POSITION` nests six deep at most, `LIMIT` takes only a constant, a select list has
1,664 columns at most, and a constant `LIKE` costs steps. A job waits longer for the other parties if it was slow to plan, by up to 90 s.

**Test.** `planning_ends_with_its_query_or_its_parent_and_holds_up_no_other` in `trefoil/tests/planning.rs`, `a_wait_for_a_turn_has_an_end`,
and `texts_that_libraries_would_take_long_over_are_refused_by_counting` in `sql/tests/parse.rs`.
