# S18. A withdrawn study's result was still fetched

- **How it showed.** A result that was detached under a study was fetched after `steward withdraw`.
- **Cause.** The approval was checked only when the query began.
- **Fix.** The study and the steward are checked again before any share leaves, of a stored result or a running query.
- **Test.** `a_result_stays_in_shares_once_its_study_is_withdrawn_and_the_audit_says_what_has_left` in `trefoil/tests/records.rs`.
- **Cost.** Such a fetch ends with exit 2.
