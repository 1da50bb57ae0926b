# S20. Refused texts filled the nodes' logs

- **How it showed.** 100 texts beyond the quota added 90 MiB to each coordinator's log.
- **Cause.** The whole text was logged before any check.
- **Fix.** Only its length is. The text is in the audit log, under the quota.
- **Test.** `texts_stay_out_of_the_nodes_logs_and_are_audited_as_they_are_parsed` in `trefoil/tests/records.rs`.
- **Cost.** An operator finds texts with `trefoil audit`.
