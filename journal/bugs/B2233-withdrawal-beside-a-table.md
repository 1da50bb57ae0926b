# B2233. Beside a withdrawal, `CREATE TABLE` exited 2, and a query reported damage

- **Found by.** A model that followed up the reviews' leads.
- **How it showed.** A sound statement was called bad input. A model was told that its table's shares were lost.
- **Cause.** The withdrawal erased the snapshot after the client had chosen it, or deleted the table while the query was planned.
- **Fix.** The `CREATE` exits 3 if the snapshot was not named. A query claims its tables before it is planned, since [B4665](B4665-a-false-loss-of-an-extract.md).
- **Test.** `transactions::a_withdrawal_beside_a_create_is_not_blamed_on_the_statement`, `a_table_that_a_withdrawal_has_deleted_during_the_planning_is_not_taken_for_damaged`.
