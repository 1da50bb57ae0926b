# W62. A `RANGE` frame over an interval counted days

**How it showed.** `ORDER BY n * INTERVAL '1 day' RANGE '2' PRECEDING` reached two days, and not two seconds.

**Cause.** The offset was read by the type that holds the key.

**Fix.** It is read by the key's type in SQL, and this one is refused.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
