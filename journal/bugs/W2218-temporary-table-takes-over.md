# W2218 (open in part). A temporary table took over a lasting one, and could not hide one of the schema's

- **Found by.** A model's review of the clients.
- **How it showed.** `CREATE TEMP TABLE IF NOT EXISTS` made nothing, and the script dropped the lasting table. Achilles' temporary `death` was refused.
- **Cause.** There was one space of names.
- **Fix.** A temporary table may hide any other. Earlier views and tables never come to read it, and no view can be made on it. `public.name` is never taken for it. Still open: a hidden saved table, or a view of it, gives an error where PostgreSQL reads it.
- **Test.** `transactions::a_temporary_table_hides_one_of_the_schema_but_not_from_what_was_made_before`, `a_script_that_is_refused_or_never_commits_leaves_the_earlier_rows`, and `known_issue_a_lasting_table_cannot_be_read_while_it_is_hidden`.
