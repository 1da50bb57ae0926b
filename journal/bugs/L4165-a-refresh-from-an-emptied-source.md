# L4165. A refresh from an emptied or reused source cannot be taken back

- **Found by** a model that tested the fix of [W4160](W4160-refresh-keeps-an-old-source.md).
- **Before the fix.** A code list is loaded into `stage`, copied to `codes`, and `stage` is emptied. `REFRESH TABLE codes` empties `codes`, and neither `REVERT TABLE` nor `KEEP SOURCES` brings the list back. If the name `stage` has been used for other rows, `codes` gets those. Release 0.3.0 kept the rows.
- **Cause.** A refresh reads the present sources, as the manual says and as a materialized view does in PostgreSQL. It overwrites the only copy of the earlier source, and notes no step.
- **Fix.** A refresh that takes a changed source notes a step, so `REVERT TABLE` brings the earlier source back. A step is forgotten if a change of the schema gives its SQL another meaning, and past 2 MB of later steps.
- **Test.** `refreshed_tables::a_refresh_from_a_changed_source_can_be_taken_back`.
