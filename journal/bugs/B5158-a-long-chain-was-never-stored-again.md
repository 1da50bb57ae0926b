# B5158. The last of a chain of 17 stored tables was never stored again

- **Found by** a model that tested the clients.
- **How it showed.** After `REPAIR TABLES`, each query on it exited 3.
- **Cause.** The client took 16 reports of a missing table, and in a chain all come before the first is stored.
- **Fix.** The bound is two for each table in shares that the text has, also for a ticket. A party that lies about a loss still cannot have any table stored more often.
- **Test.** `refreshed_tables::the_last_of_a_long_chain_of_stored_tables_is_stored_again`.
