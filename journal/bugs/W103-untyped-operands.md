# W103. Some untyped or padded operands got another type

**How it showed.** `CASE 'ab ' WHEN code` matched a `CHAR(n)`, and `NULLIF(code, 'x'::text)` kept its padding. `day - NULL` was a date, and not an integer. `DATE_TRUNC('hour', '2020-01-01 12:30')`, which PostgreSQL refuses, gave midnight.

**Cause.** Each took its type from the wrong neighbour.

**Fix.** A quoted operand of `CASE` is a text, a NULL after a date's minus is a date, and a quoted moment is a timestamp.

**Test.** `judge/tests/behaviour/corners.slt`, against PostgreSQL.

**Cost.** Such a `CASE` or `NULLIF` is refused like any other `CHAR(n)` beside a text.

Since W200 the quoted moment is an error, as in PostgreSQL.
