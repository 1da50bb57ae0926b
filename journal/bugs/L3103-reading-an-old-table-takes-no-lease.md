# L3103. Reading an earlier release's table gave it no lease

- **Found by.** A model that tested the fixes of saved tables.
- **How it showed.** A `snapshots release` on another machine erased a table that the new client had already read.
- **Cause.** Only a table's statement or a `snapshots` command took the missing leases.
- **Fix.** Every query does so first (`tables::adopt`). A machine that has not run the new client at all is still unprotected.
- **Test.** `claims::any_query_gives_an_earlier_release_s_table_its_lease`.
