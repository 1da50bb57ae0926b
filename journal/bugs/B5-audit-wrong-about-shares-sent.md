# B5. The audit was wrong about whether shares were sent

- **How it showed.** A fetched result stayed "asked", and one that waited for a steward was "answered".
- **Cause.** The ending was recorded when the query was dropped from memory, and meant only that there was a result.
- **Fix.** "Answered" is durable before the first share leaves. A detached result is "stored, not fetched" until then, and a release is recorded with its steward.
- **Test.** `a_result_stays_in_shares_once_its_study_is_withdrawn_and_the_audit_says_what_has_left` in `trefoil/tests/records.rs`.
- **Cost.** Each answer waits for one write to the catalog and one to the store.
