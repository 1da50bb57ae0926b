# C29. A snapshot stayed chosen after a statement had failed

**How it showed.** By reading, after C23: `SET snapshot = 1` stayed in force if a later statement of the same message failed, or if a transaction with
a failed statement ended in `COMMIT`. PostgreSQL undoes it in both cases, so later queries read another snapshot than its users would expect.

**Cause.** Only `ROLLBACK` undid anything.

**Fix.** A failure marks its transaction, whose `COMMIT` is then a rollback. Outside one, the statements of the same message are undone at once.

**Test.** `a_rollback_undoes_settings_and_views` in `trefoil/tests/postgres.rs`, against PostgreSQL.
