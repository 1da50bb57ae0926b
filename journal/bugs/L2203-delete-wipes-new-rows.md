# L2203. A DELETE wipes another connection's new rows

- **Found by.** A model's review of the clients.
- **How it showed.** A confirmed row was gone in 14 of 20 tries.
- **Cause.** A deletion of all parts read the table anew before it emptied it.
- **Fix.** It replaces the state that it judged, and the commit compares again.
- **Test.** `postgres::random_transactions_of_three_connections_leave_only_what_was_committed` covers the commit. No test in the project forces the race within the statement.
