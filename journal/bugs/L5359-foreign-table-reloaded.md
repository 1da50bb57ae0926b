# L5359. A foreign table was read as empty during a reload

- **Found by** a model's test of hospitals' files.
- **How it showed.** A refresh through `postgres_fdw` stored 0 rows of 100.
- **Cause.** `EXPLAIN` locks nothing at the remote server, and a table that is truncated after the remote snapshot looks empty.
- **Fix.** One connection locks every foreign table by reading a row. A second does the same before the first lets go, and runs the queries. One connection would not do, since the remote snapshot is taken before the first lock is granted, and no remote catalog can be read to notice that. A table that cannot be locked is refused.
- **Test.** `a_foreign_table_that_is_reloaded_meanwhile_is_read_whole`, `a_reload_of_a_foreign_table_that_is_under_way_is_awaited` and `a_foreign_table_that_cannot_be_locked_is_refused`.
