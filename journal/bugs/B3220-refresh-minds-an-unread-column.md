# B3220. A refresh was refused for a column that it did not read

- **Found by.** A model's review of the fixes of saved tables.
- **How it showed.** A change to any column of a source stopped `REFRESH TABLE`.
- **Cause.** The `AS TABLE` of each saved definition was mistaken for the query `TABLE name`, which reads all columns.
- **Fix.** `TABLE` before a parenthesis or `WITH` no longer counts as that query.
- **Test.** `a_refresh_minds_only_the_columns_that_it_reads`.
