# L3100. `REVERT TABLE` took out a confirmed `INSERT`

- **Found by.** A model that tested the fixes of saved tables.
- **How it showed.** After a `DELETE` that matched nothing, `REVERT TABLE` undid the statement before it.
- **Cause.** Such a `DELETE` returned early, and noted no step.
- **Fix.** It takes the path of every other deletion.
- **Test.** `transactions::a_deletion_of_nothing_is_the_statement_that_is_taken_back`.
