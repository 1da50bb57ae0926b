# W107. More words that the parser reads otherwise

**How it showed.** `SELECT d + INTERVAL '1' WEEK` added a week, where PostgreSQL adds a second and takes `WEEK` for an alias. `É` named the column `é`, and `current_role` a column of that name.
`0b1` was 0, and a frame that starts after its row and ends at it was empty; both are errors in PostgreSQL.

**Cause.** The parser serves many dialects.

**Fix.** Each is refused.

**Test.** `judge/tests/behaviour/corners.slt`, against PostgreSQL.

**Cost.** Those refusals.
