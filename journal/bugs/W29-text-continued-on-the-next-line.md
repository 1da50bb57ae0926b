# W29. A text that goes on in the next line

**How it showed.** `'a'`, a line break and `'b'` was `a`.

**Cause.** The parser takes the second for an alias.

**Fix.** An alias in single quotes is refused.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
