# W3021. CURRENT_DATE takes the place of a column named date

- **Found by.** A model that tested the shell and the proxy.
- **How it showed.** `ORDER BY date` sorted by the constant.
- **Cause.** The literal's column is named `date`.
- **Fix.** A column that would take its name from the literal gets PostgreSQL's name as an alias.
- **Test.** `postgres::a_date_or_an_instant_that_the_proxy_writes_keeps_its_meaning`.
