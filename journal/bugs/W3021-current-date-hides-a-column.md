# W3021 (open). CURRENT_DATE takes the place of a column named date

- **Found by.** A model that tested the shell and the proxy.
- **How it showed.** `ORDER BY date` sorted by the constant.
- **Cause.** The literal's column is named `date`.
- **Proposed fix, not tried.** Give the column PostgreSQL's name as an alias.
- **Test.** None in the project yet.
