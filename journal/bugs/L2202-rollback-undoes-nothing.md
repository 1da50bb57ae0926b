# L2202. A rollback undoes nothing after another write, or on a full disk

- **Found by.** A model's review of the clients.
- **How it showed.** Rolled-back rows stayed, and deleted ones were gone.
- **Cause.** The undo gave up if the table had changed, and had to write.
- **Fix.** Changes stay in memory until the commit ([design](../transactions.md)).
- **Test.** `postgres::random_transactions_of_three_connections_leave_only_what_was_committed`.
