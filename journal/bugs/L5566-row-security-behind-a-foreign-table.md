# L5566. Row-level security behind a foreign table cut a refresh short

- **Found by** a model's test of the fixes of the readers.
- **How it showed.** A refresh exited 0 with 70 rows of 100.
- **Cause.** `postgres_fdw` passes no setting of the session on, and no remote catalog can be read.
- **Fix.** A foreign table is refused unless its server's options turn row security off, so that a policy fails the query, or `--enable-row-security` is given.
- **Test.** `no_policy_at_a_foreign_server_hides_rows_unasked`.
