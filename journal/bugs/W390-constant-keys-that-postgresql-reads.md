# W390. Some constant keys of grouping sets were not NULL where PostgreSQL's are

**How it showed.** Since [W304](W304-constant-key-in-a-formula.md), `SELECT CONCAT('a', 'b') IS NULL ... GROUP BY ROLLUP (CONCAT('a', 'b'))` was false in the total's row, where PostgreSQL says true.
And `COUNT(*) OVER (PARTITION BY 1 + 1) ... GROUP BY ROLLUP (1 + 1)` had one partition for two.

**Cause.** Nothing read a key that names no column. In PostgreSQL a formula does read one that is not worked out while planning, such as a call of a stable function. A window's key reads any.

**Fix.** A formula of such a key is refused unless the key is literals, their casts and arithmetic. So is a window with a constant key beside any (`check_constant_keys`).
For other spellings of the key, see [W561](W561-a-constant-key-in-another-spelling.md).

**Test.** `judge/tests/behaviour/misread.slt`, against PostgreSQL.

**Cost.** Those refusals.
