# B2422. A date plus a column's months failed after the year 9999

**Found by** a model's review of the planner.

**How it showed.** One open end of `9999-12-31` failed the query.

**Cause.** The sum was made by `MakeDate`, which takes the years 1 to 9999.

**Fix.** The date is made within the calendar's cycle of 400 years, and moved by whole cycles.

**Test.** `judge/tests/behaviour/everyday.slt`.
