# W2218. A temporary table took over a lasting one, and could not hide one of the schema's

- **Found by.** A model's review of the clients.
- **How it showed.** `CREATE TEMP TABLE IF NOT EXISTS` made nothing, and the script dropped the lasting table. Achilles' temporary `death` was refused.
- **Cause.** There was one space of names.
- **Fix.** A temporary table may hide any other. Earlier views and tables never come to read it, and no view can be made on it. `public.name` is never taken for it. A hidden saved table goes into the query under an alias, for `public.name` and for earlier views. It cannot be changed meanwhile, nor read if its name has over 56 bytes.
- **Test.** `transactions::a_temporary_table_hides_one_of_the_schema_but_not_from_what_was_made_before`, `a_script_that_is_refused_or_never_commits_leaves_the_earlier_rows`, and `a_lasting_table_is_read_while_it_is_hidden`.
