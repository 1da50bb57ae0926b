# C23. A snapshot stayed chosen after a rollback

**How it showed.** After `BEGIN; SET snapshot = 1; ROLLBACK`, queries went on reading snapshot 1.

**Cause.** The proxy accepted the statements of a transaction, and did nothing.

**Fix.** It keeps the settings at `BEGIN` and at each savepoint, and a rollback goes back to them. An unknown savepoint and `AND CHAIN` are errors.

**Test.** `a_rollback_undoes_the_choice_of_a_snapshot` in `trefoil/tests/postgres.rs`, which compares each step with PostgreSQL.
