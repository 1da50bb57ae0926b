# L3896. A party whose store was emptied while it ran stayed ready

- **Found by** a model's test of the operators' tools.
- **How it showed.** Party 1 got an empty store under its running nodes. `status` and `audit` exited 0 while it had 2 of 62 objects. Party 2 then got new disks, and confirmed batches and a kept snapshot were lost.
- **Cause.** The fix of L3641 held a party back only until its first rebuild after a start.
- **Fix.** The coordinator reads its store's token every second. If that has gone or changed, the party is not ready until a pass that began afterwards has fetched its batches, timelines, kept snapshots and results. That pass begins at once.
- **A loss of a part** spares the token, so the party stayed ready. Now each `trefoil status` has the party list its shares and results, after the question. A file that is missing, and not known to be lost at its other holder too, begins the same rebuild.
- **Limits.** A listing shows no damage within a file, which the daily scrub finds. If the listing takes over 8 s, `status` says that no disks may be replaced, but the party counts as ready, since a store of several years would otherwise never be.
- **Test.** `a_party_whose_store_is_emptied_while_it_runs_is_ready_only_with_its_shares` and `a_party_that_loses_a_part_of_its_store_is_ready_only_with_its_shares`, in `trefoil/tests/rebuilds.rs`.
