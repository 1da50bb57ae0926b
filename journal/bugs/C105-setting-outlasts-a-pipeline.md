# C105. A snapshot stayed chosen after a pipeline had failed

**How it showed.** `SET snapshot = 1` stayed in force if a later statement before the same Sync failed, as JDBC sends `SET ...; SELECT ...`, and after
`SET ...; BEGIN` and a rollback. In a failed transaction, queries were answered, on the snapshot from before a `SET` that had failed.

**Cause.** C29 knew the implicit transaction only of a simple query, and refused nothing after a failure.

**Fix.** Every statement is in a transaction, which is implicit until a `BEGIN`. A failed one takes only its end or a `ROLLBACK TO`, and the client is
told the true status.

**Test.** `statements_that_are_sent_together_fail_together` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** After an error within `BEGIN`, a client must roll back, as with PostgreSQL.
