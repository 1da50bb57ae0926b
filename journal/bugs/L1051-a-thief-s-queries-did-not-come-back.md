# L1051. A thief's queries did not come back, if logs were lost as the key was revoked

**How it showed.** By reading. Once a key was revoked its signature proved nothing, and the parties countersigned its queries only then. Two parties that lost their logs first never copied them from the third.

**Cause.** As in [S1050](S1050-an-expired-key-made-up-queries.md), the key was judged when the query was copied.

**Fix.** The parties vote before a query runs, and the key is not judged again.

**Test.** `so_do_those_of_a_researcher_whose_key_is_revoked` in `coordinator/src/tests/audit_logs.rs`, which used to wait for the countersignatures.
