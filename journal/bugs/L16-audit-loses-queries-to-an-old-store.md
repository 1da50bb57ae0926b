# L16. Answered queries left all audit logs after old stores, and lost pages were not copied

- **How it showed.** Each party in turn got an old store back, and 10 queries were then in no log. Pages lost under a running party stayed lost for a day.
- **Cause.** The old store had pages of another chain, which hid the catalog's records. The catalog said that the logs had been compared, so only the
  last hour was. Lost pages were looked for daily.
- **Fix.** The whole logs are compared at each start, daily, and whenever a page is missing, which is checked every five minutes. Records that have
  no place in the chain are appended to it, and never dropped.
- **Test.** `old_stores_at_all_three_parties_hide_no_query_however_old` in `coordinator/src/tests/audit_logs.rs`, and the test in `coordinator/src/audit/pages.rs`.
- **Cost.** A coordinator reads all three logs in the background when it takes charge, and once a day.
