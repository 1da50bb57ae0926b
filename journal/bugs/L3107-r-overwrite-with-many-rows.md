# L3107 (open in part). R's overwrite with too many rows leaves the table empty

- **Found by.** A model that tested the fixes of saved tables.
- **How it showed.** `dbWriteTable(overwrite = TRUE)` with 30,000 rows gave an error, and the earlier rows were gone.
- **Cause.** The driver commits a `DROP TABLE` before it sends any row. The proxy cannot know then that the rows will pass a table's limit.
- **Fix.** The rows are no longer lost. A table that is made empty right after a `DROP` of its name keeps the dropped one until its first change. The refused `COPY` says that `REVERT TABLE` brings that back.
- **Still open.** The table is empty until then, as in PostgreSQL after a failed `COPY`. To bring the rows back unasked would undo a confirmed `DROP`, and a script that then appended its rows in parts would mix old and new.
- **PostgreSQL ends in the same way.** `tests/clients/overwrite.R` overwrites three rows with a frame that has a bad one, through the same driver. Both are left with no row, and between `dbBegin` and `dbRollback` with three.
  In PostgreSQL the rows are then gone for good. Only the reason for a refusal differs: PostgreSQL would take 30,000 rows, and a saved table has a stated limit.
- **Tests.** `postgres::r_s_overwrite_with_a_bad_row_ends_as_in_postgresql`, `postgres::a_table_that_r_has_dropped_for_rows_that_were_refused_can_be_brought_back`, and `known_issue_r_drops_a_table_before_its_new_rows_are_refused`.
