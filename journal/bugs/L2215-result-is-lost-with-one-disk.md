# L2215: A finished result was lost with one party's disks (open in part)

**Found by** a model's review of faults.

**How it showed.** After the next merge and the loss of one party's disks, `fetch` exited 2.

**Cause.** A lost result is computed again, but nothing kept its snapshot.

**Fix.** Each ticket saves its snapshot until it is discarded or expires. [Claims on snapshots](../claims-on-snapshots.md) has the design.

**Test.** `a_ticket_and_its_snapshot_outlast_a_merge_and_each_party_s_disks_in_turn_until_the_discard` in `coordinator/src/query/detached/recompute/tests.rs`.

**What stays open.** A lost result still cannot be computed again after a withdrawal from its snapshot, after its approval has expired, or a fourth time.
`known_issue_a_result_is_lost_with_one_disk_after_a_withdrawal_from_its_snapshot` shows the first. The fix that is left to try lends each lost share from its other holder.
That holder could lie to the borrower and the client alike, so each party would first have to leave its signature on each share with that share's other holder.
