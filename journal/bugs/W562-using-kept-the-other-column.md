# W562. In grouping sets, the column that `USING` makes was NULL in other rows than PostgreSQL's

**How it showed.** `SELECT x FROM t JOIN (SELECT x + 0 AS x FROM t) u USING (x) GROUP BY ROLLUP (t.x, u.x)` had one NULL for two.

**Cause.** An inner join kept its left column. PostgreSQL keeps one that needs no cast, and a declared length or precision counts as one. The two are equal, until a grouping set leaves one out.

**Fix.** An inner join keeps the column that has the common type. We do not track lengths and precisions, so grouping sets that name a merged column in two ways are refused.

**Test.** `judge/tests/behaviour/misread.slt`, against PostgreSQL.

**Cost.** That refusal. A query is bound once more for each merged column that must be widened.
