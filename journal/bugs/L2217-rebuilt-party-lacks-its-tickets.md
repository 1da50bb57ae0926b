# L2217: A rebuilt party did not get its tickets back

**Found by** a model's review of the ledger.

**How it showed.** Two parties were rebuilt, over a minute apart. `fetch` then knew no such ticket.

**Cause.** A ticket was restored only at a fetch, and that needs both other parties to have it.

**Fix.** A party compares tickets with the other two at each start and once a minute. It takes those of running queries too.

**Test.** `a_ticket_and_its_snapshot_outlast_a_merge_and_each_party_s_disks_in_turn_until_the_discard` and `a_query_that_still_runs_outlasts_a_party_s_disks` in `coordinator/src/query/detached/recompute/tests.rs`.
