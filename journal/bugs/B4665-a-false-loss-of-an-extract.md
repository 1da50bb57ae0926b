# B4665. An extract's shares were said to be lost at a party that had lost no disk

- **Found by** a model's test of 87b50642 on running nodes.
- **How it showed.** One query on an extract exited 3 with "party 0: its shares of a saved table are lost", and party 0 logged that the table was damaged. The same query was right when it was asked again.
- **Cause.** A query listed the researcher's tables before it was planned, and claimed them only afterwards. If another session stored the same table meanwhile, as each does after a party is wiped, a sweep deleted the older copy. A worker then took that for damage.
  The new test gives the same message on the old code. That run's logs are gone, and it also damaged 39 files on purpose, so its one error may still have been a true one.
- **Fix.** [B2233](B2233-withdrawal-beside-a-table.md) had the same cause, and its check for a withdrawal is gone. A query now claims the tables as it lists them, so no folder that it has found whole is deleted under it.
- **Test.** `a_table_that_is_stored_again_while_a_query_is_planned_is_not_said_to_be_lost` in `coordinator/src/query/tables/tests.rs`.
