# W2218 (open). A temporary table takes over a lasting one, and cannot hide one of the schema's

- **Found by.** A model's review of the clients.
- **How it showed.** `CREATE TEMP TABLE IF NOT EXISTS` made nothing, and the script dropped the lasting table.
- **Cause.** There is one space of names.
- **Fix.** That statement is now refused. Still open: a temporary table cannot hide another table.
- **Test.** `transactions::a_script_that_is_refused_or_never_commits_leaves_the_earlier_rows`, `transactions::known_issue_a_temporary_table_cannot_hide_one_of_the_schema`.
