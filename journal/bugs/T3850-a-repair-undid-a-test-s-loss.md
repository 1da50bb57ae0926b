# T3850. A repair undid the loss that a test had caused

- **Found by** CI, where `a_query_on_lost_shares_names_the_loss` got the right answer.
- **How it showed.** The test deleted folders at party 1 and then at party 2, under running nodes. It also failed with "directory not empty".
  With 2 s after each deletion it got the right answer in 5 runs of 6. The four tests of a lost list in `repeats.rs` share the race: one of them failed in 4 such runs of 6.
- **Cause.** The tests were wrong. From 0.1 s after a new snapshot, each party checks its timelines and sweeps its store, and fetches what is missing.
  So party 1 could repair its store from party 2's before that was deleted, and party 2 then repaired its own.
- **Fix.** Both parties' nodes are paused until all folders are gone. They are not restarted, so they must still find the loss while they run. The assertions are the same.
- **Test.** With the same 2 s, both tests passed 6 runs of 6.

**Left: `an_upgrade_and_its_rollback_under_load_lose_nothing_and_fail_no_client`** failed in 2 runs of 74, with eight or more tests on eight cores.
A standby takes over from a coordinator that is silent for 1.5 s, and the one that it replaces exits. The test then misses a node.
Or the replaced coordinator first answers a client with "another coordinator of this party has taken over", and the client exits 3 without asking the new one.
Random pauses of up to 3 s bring about both. What caused a takeover without a pause is not known.
