# S21. The audit showed live SQL as a comment

- **How it showed.** A condition after a carriage return ran, and was printed as part of the comment before it.
- **Cause.** The audit printed control characters as spaces.
- **Fix.** It breaks lines where the parser does, and escapes all but plain ASCII, as a steward's list does.
- **Test.** `texts_stay_out_of_the_nodes_logs_and_are_audited_as_they_are_parsed` in `trefoil/tests/records.rs`.
- **Cost.** Tabs and accented letters are shown escaped.
