# W10: grouping by a running sum split a group

**How it showed.** With a nullable date and `ORDER BY day NULLS FIRST`, one group came twice.

**Cause.** Equal running sums were taken to lie together on the timeline. It has the rows without a date last, and the window had them first.

**Fix.** The shortcut needs the window's order to be the timeline's, or its reverse.

**Test.** `judge/tests/behaviour/rules.slt`.

**Cost.** Such a grouping sorts within each key.
