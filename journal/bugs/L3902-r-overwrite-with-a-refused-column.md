# L3902. R's overwrite lost the table if a column was refused

- **Found by** a model that tested the clients.
- **How it showed.** `dbWriteTable(overwrite = TRUE)` of a frame with a `POSIXct` committed its `DROP`, and its `CREATE` was refused. `REVERT TABLE` found nothing.
- **Cause.** The first fix of [L3107](L3107-r-overwrite-with-many-rows.md) reached the dropped table only through the new one. The next kept it in the proxy's memory, until any other change.
- **Fix.** A commit writes each table that it drops into the notes ([the design](../saved-tables-in-time.md)).
- **Tests.** `postgres::a_table_that_r_has_dropped_for_columns_that_were_refused_can_be_brought_back` and `a_table_that_was_dropped_for_refused_columns_outlasts_its_proxy`.
