# L3105. An earlier client's table counted on the lease of another machine's table

- **Found by.** A model that tested the fixes of saved tables.
- **How it showed.** A table made by the earlier client lost its snapshot after a `DROP TABLE` on an upgraded machine.
- **Cause.** That client takes no lease if the list shows one of its researcher's, and the list had those of tables.
- **Fix.** The request that it sends no longer lists them, so it takes an ordinary lease. Later clients ask for `LeasesWithTables`.
- **Test.** `a_client_that_knows_no_leases_of_tables_is_shown_none_to_count_on`.
