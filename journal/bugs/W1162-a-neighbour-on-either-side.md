# W1162: a self-join on `ABS(y.n - x.n) = 1` lost half its pairs

**How it showed.** With `n` a `ROW_NUMBER`, only the neighbour on one side matched. The rule was in `ed4d51c`, and in no release.

**Cause.** It took the first of a condition's inequalities for an equation. `judge random` had no such shape, and missed it in 4,800 queries.

**Fix.** `Linear::equation` demands exactly two opposite inequalities. `judge random --class shapes` has each rule's shape, and its near misses.

**Test.** `judge/tests/planner/near_misses.sql`.
