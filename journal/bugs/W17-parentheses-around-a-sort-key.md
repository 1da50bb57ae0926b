# W17. Parentheses around a sort key changed it

**How it showed.** `ORDER BY (alias)` sorted by the input, and `ORDER BY +2` by the second column.

**Cause.** A key was matched with its parentheses, and a plus was dropped.

**Fix.** Parentheses are dropped first, a minus is part of its number, and a plus stays a call.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
