# L3107 (open). R's overwrite with too many rows leaves the table empty

- **Found by.** A model that tested the fixes of saved tables.
- **How it showed.** `dbWriteTable(overwrite = TRUE)` with 30,000 rows gave an error, and the earlier rows were gone.
- **Cause.** The driver commits a `DROP TABLE` before it sends any row. The proxy cannot know then that the rows will pass a table's limit.
- **Fix.** None in the proxy, which must honour a committed `DROP`. The manual says to use `dbBegin` and `dbCommit`.
- **Test.** `tables.R` checks that advice. `postgres::known_issue_r_drops_a_table_before_its_new_rows_are_refused` shows the bug.
