# T2701. The long tests of cheating and traffic are not kept up

**Found by** a model's review of the protocol.

Two of the four failed on 6f922d06. Nothing noticed, since CI leaves them out.

**Cause.** One asked self-service for a query that needs a study. The other met a real panic in merges, which its short form did not count.
Since then a third had begun to fail on `TicketNames`, which the parties ask each other on a timer.

**Fix.** The guarded workload runs under a study, and transcripts count that errand among the polls. Each of the four has a short form in CI.
A panic in a node fails its test, whether the node runs in the test's process (`testing::Node`) or in its own (`Network`, `Site`, the fault suite).
The plain evaluator fails if opened places are no permutation, and `Circuit::finish` if a shuffle and its copy are both used.

**Tests.** `a_panic_in_a_node_fails_its_test`, `two_rows_that_are_sent_to_one_place_are_noticed` and `two_keys_under_one_shuffle_are_noticed`.

**Left.** `ten_thousand_cheats_give_no_wrong_answer` passed when limited to five minutes, which was 274 trials, and has not been run in full.
A later run had no wrong answer in over 750 trials, and then failed between two: party 0 did not answer an honest wait for an erasure in time. The machine had eight times more work than cores, but that is not shown to be the cause.
Further runs passed, with 15 trials of erasures and 154 of lost results and tickets.
At engine 37 it failed after over 750 trials, in `Arena::check`. The rows were right, but the answer was of snapshot 6 where the test knew only of 5.
That entry discards the batches that a refresh has superseded, and the test did not wait for it. It does now: `a_query_after_a_refresh_reads_the_snapshot_that_the_arena_knows` failed before. At engine 39 it was stopped after 1,250 trials, with no failure. At engine 37 the two long tests of traffic passed.

Nothing reads the logs of the judge's network, or of nodes that a test starts by itself.
