# L2214. R's dbWriteTable empties the table, and then fails

- **Found by.** A model's review of leads.
- **How it showed.** RPostgreSQL dropped the table outside any transaction, and its `COPY FROM` was refused.
- **Cause.** There was no `COPY FROM`.
- **Fix.** It is taken as one `INSERT`.
- **Test.** `postgres::copy_from_adds_all_its_rows_or_none`.

L3107 is what is left: rows that a table cannot take.
