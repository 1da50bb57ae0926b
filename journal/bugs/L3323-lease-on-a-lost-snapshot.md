# L3323. A lease was granted on a lost snapshot

- **Found by.** A model's test of the network under load and faults.
- **How it showed.** After two parties had lost the newest snapshot's shares, `snapshots keep` and `CREATE TABLE` succeeded. Neither could ever be read.
- **Cause.** Only snapshots before the newest were checked for a loss.
- **Fix.** Before a party votes for a lease, it fetches the shares that it lacks. If one is lost, the request ends with exit code 3.
- **Test.** `losses::a_lost_snapshot_gets_no_lease_though_it_is_the_newest`, in the coordinator.
