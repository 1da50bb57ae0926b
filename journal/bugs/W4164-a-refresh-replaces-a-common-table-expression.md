# W4164. `REFRESH TABLE` takes a query's own `WITH` for a source

- **Found by** a model that tested the fix of [W4160](W4160-refresh-keeps-an-old-source.md).
- **Before the fix.** A table is made from `WITH x AS (...) (...)`, with the main query in parentheses, single spaces between the parts, and a line break before each closing parenthesis. Once a table `x` exists, a refresh gives that table's rows.
- **Cause.** The copies of sources are recognised by the form of their text, which a researcher may write too.
- **Fix.** A researcher's `WITH` of that form gets one more space before it is saved.
- **Test.** `refreshed_tables::a_refresh_takes_no_common_table_expression_for_a_source`.
