# L4168. `REVERT TABLE` misses a dropped table after release 0.3.0 has used the notes

- **Found by** a model that ran both clients on one folder of notes. It is open.
- **How it shows.** The present client drops `t` and makes an empty `t`. The client of 0.3.0 then changes any view. Now `REVERT TABLE t` is refused, and `DROP TABLE t` puts the empty table in the place of the dropped one. Also, if the present client drops one `t` and the old client a later one, `REVERT TABLE t` brings back the first.
- **Cause.** The old client drops the note that a table has never had rows, and writes no file for a dropped table.
- **Way around.** Revert before going back to the old client.
- **Test.** `refreshed_tables::known_issue_a_blank_table_that_an_earlier_release_has_noted_replaces_a_dropped_one`, for the first case.
