# L3520. An earlier release's table never got its lease

- **Found by.** A model's review of the fixes of saved tables and detached results.
- **How it showed.** If `CREATE VIEW` was the first statement after the upgrade, no query took leases for the old tables. `snapshots release` then cost their rows.
- **Cause.** B3225's second file had the table without a digest. Such a table never has noted types, so each read took it for one that the earlier client had stripped, and put the copy in its place.
- **Fix.** The copy serves only entries in the earlier client's form. A table that this client has written is whole.
- **Test.** `claims::an_earlier_release_s_table_gets_its_lease_though_a_view_is_made_first`.
