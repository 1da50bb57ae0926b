# W305. A quoted whole number was not rounded to a float

**How it showed.** `'9007199254740993'::float` kept its last digit, and so did that literal beside any float, as a client's parameter may stand.

**Cause.** It was read as an `integer`, all of which are floats.

**Fix.** It is rounded like a `bigint`.

**Test.** `judge/tests/behaviour/misread.slt`, against PostgreSQL.

**Cost.** None.
