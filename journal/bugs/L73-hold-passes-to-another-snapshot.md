# L73. A hold on a dropped snapshot passed to the next one of its number

**How it showed.** After `log resolve --accept-loss` the log used the number 2 again. `query --snapshot 2` then answered from other rows, with exit 0, for as long as the hold lasted.

**Cause.** A hold named its snapshot by number alone.

**Fix.** It has the digest too, and saves only that snapshot. While a party has a hold on a snapshot that its log lacks, it refuses to read or keep any other by that number, and
`snapshots list` says so. A hold of an earlier release is known by its snapshot's time, which [L102](L102-followers-sign-any-time.md) keeps a proposer from using again.
Tickets, audit records, receipts, jobs and workers' caches had digests already, and pins end with their coordinator. Retired keys had none: [L100](L100-retired-key-comes-back-after-a-loss.md).

**Test.** `a_hold_on_a_dropped_snapshot_does_not_pass_to_the_next_of_its_number` in `coordinator/src/ledger/tests/kept.rs`. `a_network_in_blocks_merges_anew_by_itself_and_loses_nothing` reads an old hold.

**Cost.** Holds move to a new record, `kept/leases`, at the first start, and the protocol changes. That one number cannot be kept until the old holds are released or expire.
