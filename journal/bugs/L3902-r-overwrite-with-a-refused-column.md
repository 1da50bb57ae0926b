# L3902 (open in part). R's overwrite lost the table if a column was refused

- **Found by** a model that tested the clients.
- **How it showed.** `dbWriteTable(overwrite = TRUE)` of a frame with a `POSIXct` committed its `DROP`, and its `CREATE` was refused. `REVERT TABLE` found nothing.
- **Cause.** The fix of [L3107](L3107-r-overwrite-with-many-rows.md) reached the dropped table only through the new one.
- **Fix.** `REVERT TABLE` of a missing table brings back the one that was just dropped, and the refusal of the type says so. A script's session ends with its error, so the proxy remembers the last one for all its sessions (`proxy/src/tables/revert.rs`).
- **Left.** No file has the table, since a confirmed `DROP` must remove it there. It is gone once the proxy ends, or commits another change.
- **Test.** `postgres::a_table_that_r_has_dropped_for_columns_that_were_refused_can_be_brought_back`. What is left: `known_issue_a_table_that_was_dropped_for_refused_columns_ends_with_its_proxy`.
