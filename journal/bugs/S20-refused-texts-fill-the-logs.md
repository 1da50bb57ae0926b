# S20. Refused texts filled the nodes' logs

- **How it showed.** 100 texts beyond the quota added 90 MiB to each coordinator's log.
- **Cause.** The whole text was logged before any check.
- **Fix.** Only its length is, once the quota has let it through. The text is in the audit log. Another machine's messages are cut
  short and have their control characters escaped as they are decoded, so they forge no line of a log and steer no terminal.
- **Test.** `texts_stay_out_of_the_nodes_logs_and_are_audited_as_they_are_parsed` in `trefoil/tests/records.rs`, and the test in `store/src/upload.rs`.
- **Cost.** An operator finds texts with `trefoil audit`.
