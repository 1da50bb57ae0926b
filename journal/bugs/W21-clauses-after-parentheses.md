# W21. Clauses after a query in parentheses

**How it showed.** `(SELECT .. LIMIT 5) OFFSET 2` had 3 rows for 5.

**Cause.** They were applied to the inner query's result.

**Fix.** They are moved inside. A second of one kind is refused, as in PostgreSQL.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
