# W60. `ISNULL` was taken for an alias

**How it showed.** `SELECT n ISNULL` gave `n`.

**Cause.** The parser does not know the word.

**Fix.** It is refused.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
