# W9: `x <> ABS(y)` missed rows

**How it showed.** An `EXISTS` with `s.days <> ABS(f.day - s.day)` counted 0 where PostgreSQL counts 1.

**Cause.** The rule "unequal to an extreme" tests only the least and the greatest value, which is enough for a linear term. `ABS` becomes two
inequalities, and the rule read only the first.

**Fix.** The rule applies only if there is exactly one.

**Test.** `judge/tests/behaviour/rules.slt`.

**Cost.** Such a condition takes another rule, or a sort.
