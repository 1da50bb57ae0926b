# W201. Sums and means of intervals could not be scaled or taken apart

**How it showed.** Since W101, `DATE_PART('epoch', AVG(b - a))` and `SUM(b - a) / 7` of timestamps were refused.

**Cause.** PostgreSQL's result depends on how many of the interval's days it keeps as days, and the tree held only the length.

**Fix.** The days go with the length (`Function::WithDays`) through arithmetic, sums, means, `CASE`, subqueries and unions. They are not computed unless they are read.

**Test.** `judge/tests/behaviour/corners.slt`, against PostgreSQL.

**Cost.** One more sum where the days are read. It is still refused once such an interval has been a key or an extreme, where PostgreSQL keeps either of `1 day` and `24 hours`, or a `LAG` or in `VALUES`.
