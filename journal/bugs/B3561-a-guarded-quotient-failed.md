# B3561. A guarded quotient of a constant 0 failed

**Found by** a model's review of the fixes of SQL. It came with the fix of [W393](W393-constants-that-are-errors.md), and was never released.

**How it showed.** With `SELECT 0 AS d` in a CTE, `CASE WHEN d > 0 AND TO_CHAR(day, 'YYYY') = '2020' THEN 100 / d END` was a division by zero.

**Cause.** The 0 was followed out of its subquery more surely than the conditions that guard it.

**Fix.** In doubt, the query is answered (`sql/src/convert/folding.rs`).

- A constant column makes nothing fail while planning. It still decides against a branch, and where its value is not followed, as of a float, it is taken to do so.
- A call such as `TO_CHAR` in one operand of a condition does not hide that another decides.
- The lower bound of `BETWEEN` guards the upper.

**Test.** `judge/tests/behaviour/unreached.slt`, against PostgreSQL.

**Cost.** Some queries that PostgreSQL rejects while planning are answered if no row reaches the error: see [W200](W200-what-postgresql-rejects-was-answered.md).
