# B4169. Any word that is a zoned column's name counts as reading it

- **Found by** a model that tested the fix of [W4010](W4010-saved-times-move-with-the-time-zone.md). It is open, and gives only needless refusals.
- **How it shows.** The table `m` has a saved `DATE_TRUNC` that is also called `m`. In another zone, `SELECT COUNT(*) FROM m` is refused, and so is `CREATE TABLE east AS SELECT DATE_TRUNC('month', day) AS m FROM s`, which does not read that table.
- **Cause.** The tables and columns that a query reads are found among its words, and not by the planner.
- **Way around.** Give the table another name than its column.
- **Test.** `refreshed_tables::known_issue_a_table_with_the_name_of_its_zoned_column_is_not_counted_in_another_zone`.
