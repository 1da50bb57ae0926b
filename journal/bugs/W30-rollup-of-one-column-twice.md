# W30. `ROLLUP` of one column that is selected twice

**How it showed.** `ROLLUP (1, 2)` gave each row twice, where PostgreSQL makes the second column NULL in one.

**Cause.** Equal expressions were one key.

**Fix.** Equal outputs that are each grouped by are different keys. If the later comes first, the query is refused.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
