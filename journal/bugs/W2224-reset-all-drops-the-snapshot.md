# W2224. RESET ALL drops --snapshot

- **Found by.** A model's review of the clients.
- **How it showed.** The count was the newest snapshot's.
- **Cause.** The option was run as a `SET`.
- **Fix.** It is a first setting.
- **Test.** `transactions::a_scripts_last_query_has_its_snapshot_and_its_time_zone`.
