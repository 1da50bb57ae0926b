# B4460. `REPAIR TABLES` said nothing of the tables that stayed unreadable

It took a snapshot with no successor for one that needs no repair. But a snapshot also has none after a whole batch is withdrawn, after a restore has lost it, or after its release.

It now tells a whole snapshot from one that is gone, and names each table and extract of the latter in a warning, with the `REFRESH` that makes it again. The proxy sends a `WARNING`.

An error would roll back the statement, and with it the tables that could be repaired. So the statement succeeds, and `trefoil query` exits 2 once its script has run (U31). If the script ends with a query, that decides the exit code.

Fixed. The tests are `a_repair_names_the_tables_and_extracts_that_stay_unreadable` and, for a restore, `a_table_is_not_read_from_another_snapshot_that_has_got_its_number`.
