# W390. Some constant keys of grouping sets were not NULL where PostgreSQL's are

**How it showed.** Since [W304](W304-constant-key-in-a-formula.md), `SELECT CONCAT('a', 'b') IS NULL ... GROUP BY ROLLUP (CONCAT('a', 'b'))` was false in the total's row, where PostgreSQL says true.
And `COUNT(*) OVER (PARTITION BY 1 + 1) ... GROUP BY ROLLUP (1 + 1)` had one partition for two.

**Cause.** Nothing read a key that names no column. In PostgreSQL a formula does read one that is not worked out while planning, such as a call of a stable function. A window's key reads any.

**Fix.** Such a key of a set must be literals, their casts and arithmetic (`is_plain_constant`), and no window beside it may have a constant key. The rest is refused.

**Test.** `judge/tests/behaviour/misread.slt`, against PostgreSQL.

**Cost.** Those refusals.
