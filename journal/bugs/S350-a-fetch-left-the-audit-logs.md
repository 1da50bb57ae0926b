# S350. That a stored result was fetched left all three audit logs, after losses in turn

**How it showed.** In the check of promises (P62). Each party in turn went back to a backup from between a result's storing and its fetch. All three then said "stored, not fetched", and `audit` exited 0.
A steward's release went the same way.

**Cause.** An entry with any ending counted as whole, so nothing more was copied for it. But a stored result is released and fetched days later, and an abandoned query can be attached to again.

**Fix.** The comparison notes how far each result has come: whether it exists, was released, and has left. If both others say that it came further, the entry is copied again, as far as they agree.
And a researcher signs each fetch. The log keeps that signature, and with it one witness is enough, so the record also outlasts two parties that go back at once (`audit/restore.rs`).
A release that was never fetched still takes two witnesses. If it is lost at all three, their tickets have lost it too, and the result waits for a steward again.

**Tests.** `a_release_and_a_fetch_stay_in_the_audit_while_the_parties_go_back_in_turn` in `trefoil/tests/records.rs`; in `audit/restore/tests.rs`,
`what_became_of_a_result_later_is_copied_once_and_only_as_far_as_both_others_say` and `one_party_s_word_on_a_fetch_is_taken_only_with_the_researcher_s_request_for_it`.

**Cost.** The protocol changes, and the log has a new kind of record, with the researcher's certificates, once for each fetched result. After a restart, a party that had itself failed a query
which both others answered copies their account, and the audit shows that, with its witnesses.
