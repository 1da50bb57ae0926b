# B4169. Any word that was a zoned column's name counted as reading it

- **Found by** a model that tested the fix of [W4010](W4010-saved-times-move-with-the-time-zone.md). It gave only needless refusals.
- **How it showed.** The table `m` has a saved `DATE_TRUNC` that is also called `m`. In another zone, `SELECT COUNT(*) FROM m` was refused. After a first fix, another table's column of that name still counted, and so did another table's `*`.
- **Cause.** The columns that a query reads were found among its words.
- **Fix.** Before a query is refused, the binder says which columns its names and each `*` mean (`trefoil_sql::columns_read`). The words still decide for a `FIT`.
- **What was not taken.** To compare normal forms with and without the column would also spare a `*` whose column nothing reads. But `EXTRACT(HOUR FROM m) = 4` folds to false in both, and is true in PostgreSQL.
- **Tests.** `a_word_that_only_has_the_name_of_a_zoned_column_does_not_read_it` and `nor_does_another_table_s_column_of_that_name`, in `trefoil/tests/refreshed_tables.rs`. The second was the test of the refusal.
