# W61. Long names were not cut

**How it showed.** Two names that differ after their 63rd byte are one in PostgreSQL, so `ORDER BY` meant another column.

**Cause.** They were kept whole.

**Fix.** They are cut.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
