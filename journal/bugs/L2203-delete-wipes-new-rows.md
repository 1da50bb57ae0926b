# L2203. A DELETE wipes another connection's new rows

- **Found by.** A model's review of the clients.
- **How it showed.** A confirmed row was gone in 14 of 20 tries.
- **Cause.** A deletion of all parts read the table anew before it emptied it.
- **Fix.** It replaces the state that it judged, and the commit compares again.
- **Test.** `postgres::a_deletion_takes_no_row_that_is_inserted_beside_it`, and `random_transactions_of_three_connections_leave_only_what_was_committed` for the commit.
