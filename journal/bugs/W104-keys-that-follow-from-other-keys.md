# W104. An expression read the wrong key of grouping sets

**How it showed.** With `CUBE (n, n::int)`, `CUBE (g, g IS NULL)` or `SELECT 'a', 'a' ... ROLLUP (1)`, other cells were NULL than in PostgreSQL.

**Cause.** If a key can be computed from other keys, an expression can read either. PostgreSQL decides by its own form of the expression, and we decided by ours.

**Fix.** Such a key is taken only in its own spelling: any expression that simplifies to it, or has it as a condition in `NOT`, `AND`, `OR` or `HAVING`, is refused. A constant is a key only in its own place, and casts to different widths are different keys.

**Test.** `judge/tests/behaviour/corners.slt`, against PostgreSQL.

**Cost.** That refusal. `ROLLUP (EXTRACT(YEAR FROM d), d)` is answered as before.
