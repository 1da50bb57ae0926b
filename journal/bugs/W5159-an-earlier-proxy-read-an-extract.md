# W5159. The proxy of 0.3.0 read a query under an extract that nobody had set

- **Found by** a model that tested the clients.
- **How it showed.** A query with a column `women` was read under the extract of that name.
- **Cause.** The earlier client could read the later notes, and took the extract for a table.
- **Fix.** [The notes](../tables-as-versions.md#the-notes) now begin with a number, so every earlier client refuses them. Notes that only 0.4.0 has written are as they were, until the first change.
- **Test.** `earlier_notes::every_table_has_its_rows_before_and_after_the_first_change_and_after_a_rollback`.
