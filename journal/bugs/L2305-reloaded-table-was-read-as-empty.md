# L2305. A table that was reloaded during an upload was read as empty

**Found by** a model's review of hospitals' files.

**How it showed.** A batch had no visits, though the warehouse always had 100.

**Cause.** `TRUNCATE` does not respect older snapshots, and a table was locked only during its own query.

**Fix.** All queries are planned first, and their locks are kept. At the start and after each query, every locked table must have the file and the name that the snapshot gives it.

**Test.** `a_table_that_is_reloaded_meanwhile_is_never_read_as_empty` and `a_reload_that_is_under_way_is_awaited` in `client/src/files/postgresql/tests.rs`.
