# L5640. Row-level security hid rows from a refresh

- **Found by** a model's test of hospitals' files.
- **How it showed.** A role that a policy shut out read 0 rows of 100, and the refresh exited 0.
- **Cause.** PostgreSQL filters silently unless it is told not to.
- **Fix.** The transaction sets `row_security = off`, as `pg_dump` does. `--enable-row-security` is for a policy that is meant.
- **Test.** `no_policy_hides_rows_unasked`.
