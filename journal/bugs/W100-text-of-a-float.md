# W100. The text of a float had no sign at zero, and no exponent

**How it showed.** `COUNT(DISTINCT ROUND(x::float / 1000)::text)` was too low, since PostgreSQL has both `0` and `-0`. And `1e15::float::text` was written in full.

**Cause.** A whole float is held as an integer, and got the text of one.

**Fix.** A float's type says whether its zero may have a sign, and the text of such a one is refused. That of any other is an error from 16 digits on (`Function::Short`).

**Test.** `judge/tests/behaviour/corners.slt`, against PostgreSQL.

**Cost.** A float that is rounded, negated or multiplied by a column must be cast to `BIGINT` before it is made a text. `FLOOR(age / 10) * 10 || 's'` and the text of a `DATE_PART` stay.
The check costs nothing where the public range is short.

W202 has lifted most of this refusal.
