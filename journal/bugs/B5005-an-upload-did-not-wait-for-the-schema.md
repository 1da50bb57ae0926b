# B5005. An upload did not wait for an absent party unless the other two named the same snapshot

- **Found by** a model that read the client.
- **How it showed.** A party died in a commit, or a second one restarted during its absence. An upload or a list exited 3 after 16 seconds, and never said that it waited.
- **Cause.** `client/src/schema.rs` had its own loop of retries, which knew nothing of outages.
- **Fix.** That loop is gone, and the schema is asked for as everything else is. No other call of a hospital has a loop of its own.
- **Test.** `a_list_waits_for_two_parties_that_are_away` in `trefoil/tests/refreshes.rs`.
