# L3896 (open in part). A party whose store was emptied while it ran stayed ready

- **Found by** a model's test of the operators' tools.
- **How it showed.** Party 1 got an empty store under its running nodes. `status` and `audit` exited 0 while it had 2 of 62 objects. Party 2 then got new disks, and confirmed batches and a kept snapshot were lost.
- **Cause.** The fix of L3641 held a party back only until its first rebuild after a start.
- **Fix.** The coordinator reads its store's token every second. If that has gone or changed, the party is not ready until a pass that began afterwards has fetched its batches, timelines, kept snapshots and results. That pass begins at once.
- **Left.** `status` can say "ready" in the second before that look. A loss that spares the token is repaired by sweep and scrub, and the party stays ready meanwhile. The runbook says both.
- **Test.** `a_party_whose_store_is_emptied_while_it_runs_is_ready_only_with_its_shares` in `trefoil/tests/rebuilds.rs`, and `known_issue_a_party_that_loses_a_part_of_its_store_stays_ready`.
