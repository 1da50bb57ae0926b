# L15. With three old catalogs, audit records went, budgets came back and a withdrawn study worked

- **How it showed.** With all stores whole, answered queries were in no log, and a withdrawn study and a spent budget were both answered.
- **Cause.** Withdrawals and the newest 63 audit records were in the catalog alone.
- **Fix.** Both are written to the store too, before a client is told, and either copy mends the other at a start and every five minutes.
- **Test.** `nothing_that_a_client_was_told_is_lost_with_all_three_catalogs` in `trefoil/tests/records.rs`.
- **Cost.** No query is answered while a party's store takes no writes. For a full disk, a folder store keeps 4 MiB in reserve.
