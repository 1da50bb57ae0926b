# X24: the planner panicked on a key of one value

**How it showed.** With `CHECK (site BETWEEN 1 AND 1)` on an index's key, `COUNT(DISTINCT ...)` failed with "the planner failed on this query".

**Cause.** A column is known by its wires. Such a key has only constant ones, so any constant in any table passed for it, and got the timeline's runs.

**Fix.** A key without a secret wire is not recognised at all.

**Test.** `judge/tests/behaviour/rules.slt`.

**Cost.** None.
