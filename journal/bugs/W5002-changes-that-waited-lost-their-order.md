# W5002. Changes that waited for a party lost their order

- **Found by** a model that read the ledger and the client.
- **How it showed.** A party was away. A night's `--update` began to wait, and 20 seconds later so did a correction of one of its rows. Both exited 0, and the row had the night's value.
- **Cause.** A change got its stamp after its files were read, so the smaller one came first.
- **Fix.** [A change has its place from its first start](../places-from-the-start.md). Both go in, in their order, if the night is read within the time for which a merge gathers. Otherwise the night exits 2.
- **Tests.** `changes_that_wait_for_a_party_keep_the_order_of_their_starts` in `trefoil/tests/refreshes.rs`, and the random test in `coordinator/src/ledger/tests/starts.rs`.
