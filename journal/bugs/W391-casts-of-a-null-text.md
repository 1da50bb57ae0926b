# W391. A bare NULL could not be cast once it had left its `SELECT`

**How it showed.** `SELECT a::date FROM (SELECT NULL AS a) t` failed with "expected date, but found text". So did casts to `numeric`, floats, `boolean` and `timestamp`, and those of `COALESCE(NULL, NULL)`.

**Cause.** Since [W200](W200-what-postgresql-rejects-was-answered.md) such a NULL is a text, as in PostgreSQL, and we cast only a quoted text to those types.

**Fix.** A cast takes a text that is known to be NULL for a bare NULL (`is_null_text`).

**Test.** `judge/tests/behaviour/misread.slt`, against PostgreSQL.

**Cost.** None. A NULL that is not known to be one, such as its `MIN`, is refused as any text column is.
