# C16. A `DEFAULT` was ignored, and so was `REPEATABLE READ`

**How it showed.** A column that was left out was NULL and not its default. `BEGIN ISOLATION LEVEL REPEATABLE READ` was accepted and not given.
`SELECT COUNT(*) FROM pg_constraint` had no row.

**Cause.** Each was parsed and dropped. The shortcut for empty catalogs did not know that a total has a row.

**Fix.** A change of the schema cannot add a column with a `DEFAULT`, and no file may leave out a column that has one. Stricter isolation is refused,
with a pointer to `SET snapshot`. Totals take no shortcut.

**Test.** `null_never_takes_the_place_of_a_default` in `trefoil/tests/uploads.rs`, and `a_setting_that_could_change_an_answer_is_honoured_or_refused`
in `trefoil/tests/postgres.rs`.
