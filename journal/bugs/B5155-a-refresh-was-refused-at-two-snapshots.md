# B5155. The advised refresh of tables of two snapshots was refused

- **Found by** a model that tested the clients.
- **How it showed.** `REFRESH TABLE a, b` was refused for the limit of two snapshots, although it would leave one.
- **Cause.** The snapshots of the very tables that the statement moved counted as staying.
- **Fix.** They count as those of tables that a transaction has dropped.
- **Test.** `refreshed_tables::the_snapshots_that_a_statement_leaves_do_not_count_against_the_limit`.
