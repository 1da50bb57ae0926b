# L3107. R's overwrite with too many rows lost the table

- **Found by.** A model that tested the fixes of saved tables.
- **How it showed.** `dbWriteTable(overwrite = TRUE)` with 30,000 rows gave an error, and the earlier rows were gone.
- **Cause.** The driver commits a `DROP TABLE` before it sends any row. The proxy cannot know then that the rows will pass a table's limit.
- **Fix.** The dropped table is in the researcher's notes for as long as its successor has had no rows, and the refused `COPY` says that `REVERT TABLE` brings it back ([the design](../saved-tables-in-time.md)).
- **The table is empty until then, as in PostgreSQL.** To bring the rows back unasked would undo a confirmed `DROP`, and a script that then appended its rows in parts would mix old and new.
  `tests/clients/overwrite.R` overwrites three rows with a frame that has a bad one. Both systems are left with no row, and between `dbBegin` and `dbRollback` with three. In PostgreSQL the rows are then gone for good.
- **Tests.** `postgres::r_s_overwrite_with_a_bad_row_ends_as_in_postgresql`, `a_table_that_r_has_dropped_for_rows_that_were_refused_can_be_brought_back` and `the_rows_that_r_drops_before_its_new_ones_are_refused_outlast_the_proxy`.
