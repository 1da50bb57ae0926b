# W28. `ILIKE` with a letter as its escape

**How it showed.** `ILIKE 'x%' ESCAPE 'X'` matched nothing.

**Cause.** The pattern was lowered before its escapes were read.

**Fix.** They are read first.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
