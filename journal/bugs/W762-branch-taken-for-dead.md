# W762. A constant that overflows was let through, in a branch that PostgreSQL does not drop

**How it showed.** `CASE CONCAT('a') WHEN 'b' THEN 2147483647 + 1 END` was NULL, since the fix of [W393](W393-constants-that-are-errors.md). PostgreSQL rejects it.

**Cause.** A branch was dead if PostgreSQL works out what follows `WHEN`. What follows `CASE` was not asked about.

**Fix.** Both must be worked out (`case`, in `sql/src/convert/expr.rs`).

**Test.** `judge/tests/behaviour/unreached.slt`, against PostgreSQL.

**Cost.** None.
