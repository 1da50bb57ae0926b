# L2206. A rollback brings back a table whose snapshot is gone

- **Found by.** A model's review of the clients.
- **How it showed.** After `DROP`, `CREATE` and `ROLLBACK` the snapshot was not kept.
- **Cause.** A lease was released for a drop that was not committed.
- **Fix.** Leases are settled only between transactions.
- **Test.** `claims::a_rollback_leaves_the_old_table_its_year_and_the_new_one_no_room`.
