# W561. A constant key of grouping sets was not NULL in another spelling

**How it showed.** `SELECT CONCAT(2) ... GROUP BY ROLLUP (CONCAT(1 + 1))` was `2` in the total's row, where PostgreSQL has NULL.

**Cause.** [W390](W390-constant-keys-that-postgresql-reads.md) found such a key by its spelling. PostgreSQL works out its operands first.

**Fix.** If a constant key has a call that PostgreSQL may leave until it runs (`LATE_CALLS`), any other formula with such a call is refused. So is such a key that names a column and yet is constant.

**Test.** `judge/tests/behaviour/misread.slt`, against PostgreSQL.

**Cost.** Those refusals.
