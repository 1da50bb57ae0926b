# W761. A derived table could not be named `filter`

**How it showed.** `JOIN (SELECT ...) filter ON ...` and `SELECT DISTINCT ON (id) filter ...` were syntax errors, since the last checks of [W200](W200-what-postgresql-rejects-was-answered.md). PostgreSQL answers.

**Cause.** The word was taken for half a `FILTER` clause after any parenthesis.

**Fix.** Only after that of a call (`ends_in_call`, in `sql/src/tokens.rs`).

**Test.** `judge/tests/behaviour/slips.slt`, against PostgreSQL.

**Cost.** None.
