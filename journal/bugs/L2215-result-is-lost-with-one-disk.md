# L2215: A finished result was lost with one party's disks

**Found by** a model's review of faults.

**How it showed.** After the next merge and the loss of one party's disks, `fetch` exited 2.

**Cause.** A lost result is computed again, but nothing kept its snapshot. Nor may it be computed again after a withdrawal, after its approval has expired, or a fourth time.

**Fix.** Each ticket saves its snapshot until it is discarded or expires. [Claims on snapshots](../claims-on-snapshots.md) has the design.
A party now first borrows its lost shares from their other holders, which needs no snapshot: see [Lost results](../lost-results.md).

**Test.** `a_ticket_and_its_snapshot_outlast_a_merge_and_each_party_s_disks_in_turn_until_the_discard` in `coordinator/src/query/detached/recompute/tests.rs`.
Beside it are `a_result_outlasts_each_party_s_disks_after_a_withdrawal_from_its_snapshot` and `an_earlier_release_s_result_gets_receipts_and_is_then_repaired_without_a_fetch`.
