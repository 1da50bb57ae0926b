# B5154. A table kept every table whose name was a word of its query

- **Found by** a model that tested the clients.
- **How it showed.** Two tables with a column `outcome` doubled at each replacement until they were refused, and a refresh saw a circle that was none.
- **Cause.** Sources were found by words.
- **Fix.** The planner's parser says which names a statement reads (`sql/src/names.rs`).
- **Test.** `refreshed_tables::a_table_keeps_no_table_that_it_only_mentions`.
