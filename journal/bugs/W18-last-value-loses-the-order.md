# W18. `LAST_VALUE` lost a subquery's order

**How it showed.** It took another of the tied rows.

**Cause.** A `RANGE` frame was computed in the window's own order alone.

**Fix.** Each row first takes the value of the first or last of its peers, in the subquery's order, and the frame is applied to that.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.

**Cost.** One more window in such a query.
