# W2221. A script's last query ignores the time zone and the timeout

- **Found by.** A model's review of the clients.
- **How it showed.** `CURRENT_DATE` was UTC's.
- **Cause.** The last query went round the session.
- **Fix.** `WithViews` carries both, and `WithViews::run` applies them.
- **Test.** `transactions::a_scripts_last_query_has_its_snapshot_and_its_time_zone`.
