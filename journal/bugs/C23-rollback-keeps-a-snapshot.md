# C23. A snapshot stayed chosen after a rollback

**How it showed.** After `BEGIN; SET snapshot = 1; ROLLBACK`, queries went on reading snapshot 1. A view that was replaced stayed so too.

**Cause.** The proxy accepted the statements of a transaction, and did nothing.

**Fix.** A rollback goes back to the settings at `BEGIN`, or at the savepoint, and undoes this connection's changes of views since then.
An unknown savepoint and `AND CHAIN` are errors.

**Test.** `a_rollback_undoes_settings_and_views` in `trefoil/tests/postgres.rs`, which compares each step with PostgreSQL.
