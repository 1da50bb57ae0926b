# B4169. Any word that is a zoned column's name counts as reading it

- **Found by** a model that tested the fix of [W4010](W4010-saved-times-move-with-the-time-zone.md). It gave only needless refusals.
- **How it shows.** The table `m` has a saved `DATE_TRUNC` that is also called `m`. In another zone, `SELECT COUNT(*) FROM m` is refused, and so is `CREATE TABLE east AS SELECT DATE_TRUNC('month', day) AS m FROM s`, which does not read that table.
- **Cause.** The tables and columns that a query reads are found among its words, and not by the planner.
- **Fix.** The planner's parser says which tables a query reads, and which of its words are only tables or aliases. Another table's column of the same name, or a `*`, still counts if the query reads the zoned table too.
- **Tests.** `refreshed_tables::a_word_that_only_has_the_name_of_a_zoned_column_does_not_read_it`. `known_issue_another_table_s_column_counts_as_the_zoned_one_of_its_name`, in the same file, shows what is left.
