# L4165. A refresh from an emptied or reused source cannot be taken back

- **Found by** a model that tested the fix of [W4160](W4160-refresh-keeps-an-old-source.md). It is open.
- **How it shows.** A code list is loaded into `stage`, copied to `codes`, and `stage` is emptied. `REFRESH TABLE codes` empties `codes`, and neither `REVERT TABLE` nor `KEEP SOURCES` brings the list back. If the name `stage` has been used for other rows, `codes` gets those. Release 0.3.0 kept the rows.
- **Cause.** A refresh reads the present sources, as the manual says and as a materialized view does in PostgreSQL. It overwrites the only copy of the earlier source, and notes no step.
- **Way around.** Write `KEEP SOURCES` in the first refresh, or drop the source and leave its name free.
- **A possible fix.** A refresh that takes a changed source could note a step for `REVERT TABLE`.
- **Test.** `refreshed_tables::known_issue_a_refresh_from_an_emptied_source_cannot_be_taken_back`.
