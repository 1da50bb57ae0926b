# C583. The shell and the console listed a `CHAR(n)` as a `VARCHAR(n)`

**How it showed.** In `\d`, and in the console's list of tables. Values were right.

**Cause.** The two have one stored type, and only the column says that it is padded.

**Fix.** Both lists ask the column.

**Test.** `the_shell_does_not_list_a_char_as_a_varchar` in `trefoil/tests/postgres.rs`, and `a_char_is_not_listed_as_a_varchar` in `console/src/tables.rs`.
