# L2201. A transaction that never commits is never undone

- **Found by.** A model's review of the clients.
- **How it showed.** A closed connection, a failed script or a stopped proxy left a `DROP TABLE` in force.
- **Cause.** Each statement wrote the file, and only memory could undo it.
- **Fix.** Changes stay in memory until the commit ([design](../transactions.md)).
- **Test.** `postgres::random_transactions_of_three_connections_leave_only_what_was_committed`, `transactions::a_script_that_is_refused_or_never_commits_leaves_the_earlier_rows`.
