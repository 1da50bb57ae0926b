# W3021. `CURRENT_DATE` took the place of a column named `date`

- **Found by.** A model that tested the shell and the proxy.
- **How it showed.** `ORDER BY date` sorted by the constant.
- **Cause.** The client writes a literal, whose column has its type's name.
- **Fix.** Such a column gets the alias `current_date`, also under casts and parentheses. Tables that were saved before keep their text.
- **Test.** `postgres::current_date_hides_no_column_named_date`.
