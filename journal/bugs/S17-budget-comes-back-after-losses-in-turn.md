# S17. A spent budget came back after catalogs were lost in turn

- **How it showed.** One party came back while another was paused. After two more losses, the budget was whole.
- **Cause.** A copy from one party was never charged, nor mended when the second party was back.
- **Fix.** A copy with the researcher's signature is charged and passed on, whoever had it. A second witness corrects its time and ending.
- **Test.** `one_party_s_log_is_enough_to_keep_a_budget_spent` in `trefoil/tests/records.rs`.
- **Cost.** That of [S15](S15-one-party-writes-into-honest-audit-logs.md).
