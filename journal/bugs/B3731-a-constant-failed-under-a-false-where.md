# B3731. A subquery's constant failed under a false `WHERE`

**Found by** a model's review of the fixes of SQL.

**How it showed.** `SELECT x FROM (SELECT MAX(100 / 0) x FROM t) u WHERE false` was a division by zero. PostgreSQL gives no rows.

**Cause.** PostgreSQL does not plan a subquery that is all of a `FROM`, and cannot be merged into it, if the `WHERE` is a constant that is not true. It does plan both sides of a join.

**Fix.** Each failing constant notes when its query is planned, and the constant terms of such a `WHERE` guard it (`sql/src/convert/folding.rs`).

**Test.** The last section of `judge/tests/behaviour/unreached.slt`, against PostgreSQL.

**Cost.** None.
