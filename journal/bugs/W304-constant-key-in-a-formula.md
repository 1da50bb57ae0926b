# W304. A constant key of grouping sets was NULL inside a formula

**How it showed.** `SELECT (1 + 1) * 2 ... GROUP BY ROLLUP (1 + 1)` was NULL in the total's row, where PostgreSQL has 4.

**Cause.** A constant was made a key of its own only if it was also selected by itself.

**Fix.** It always is. A key that names a column and yet is constant may be read by its own output alone (`sql/src/convert/grouping.rs`).

**Test.** `judge/tests/behaviour/misread.slt`, against PostgreSQL.

**Cost.** That refusal, and `GROUPING` of a constant.
