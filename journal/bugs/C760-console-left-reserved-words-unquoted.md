# C760. The console wrote SQL that was rejected, for a table or a column named `authorization`

**How it showed.** "authorization is a reserved word", for every cohort over such a table. Likewise `binary`, `freeze`, `leading` and others. Since the last checks of [W200](W200-what-postgresql-rejects-was-answered.md).

**Cause.** The console had a shorter list of its own of the words that need double quotes.

**Fix.** It asks the front end (`is_reserved`).

**Test.** `a_table_or_a_column_may_be_named_by_a_reserved_word`, in `console/src/cohort/tests.rs`.

**Cost.** None.
