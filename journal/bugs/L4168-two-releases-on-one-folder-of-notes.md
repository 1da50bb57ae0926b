# L4168. `REVERT TABLE` misses a dropped table after release 0.3.0 has used the notes

- **Found by** a model that ran both clients on one folder of notes.
- **How it shows.** The present client drops `t` and makes an empty `t`. The client of 0.3.0 then changes any view. Now `REVERT TABLE t` is refused, and `DROP TABLE t` puts the empty table in the place of the dropped one. Also, if the present client drops one `t` and the old client a later one, `REVERT TABLE t` brings back the first.
- **Cause.** The old client drops the note that a table has never had rows, and writes no file for a dropped table.
- **Fix.** Earlier clients refuse [the notes](../tables-as-versions.md#the-notes) from the first change on, and every drop is a change. In notes that 0.3.0 has written back before that, a table without parts counts as blank. A table that 0.3.0 has dropped without a successor was never kept.
- **Test.** `earlier_notes::a_blank_table_that_0_3_0_has_written_back_does_not_replace_a_dropped_one`.
