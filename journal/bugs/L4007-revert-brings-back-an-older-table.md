# L4007. `REVERT TABLE` brought back an older table, and lost the one just dropped

- **Found by** a model's test of 2fc72f49. W3942 and L4007 are the same bug.
- **Cause.** A session remembered its own last drop, and preferred that to the proxy's, however old it was.
- **Fix.** There is one dropped table for each name, in the notes ([the design](../saved-tables-in-time.md)).
- **Tests.** `postgres::revert_brings_back_the_table_that_any_session_has_dropped_last` and `dropped_tables::only_a_table_that_has_had_rows_takes_the_place_of_a_dropped_one`.
