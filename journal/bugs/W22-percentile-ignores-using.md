# W22. A percentile ignored `USING`

**How it showed.** `ORDER BY x USING >` was ascending.

**Cause.** Only `DESC` was looked for.

**Fix.** One check of every sort key, wherever it stands, refuses it.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
