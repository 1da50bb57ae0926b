# L2213. Ctrl-C does not fail the transaction, and a script can miss it

- **Found by.** A model's review of the clients.
- **How it showed.** `COMMIT` saved the half before a cancelled statement.
- **Cause.** A dropped statement told its session nothing, and each had its own listener.
- **Fix.** A guard fails the transaction, and one listener lasts through the script.
- **Test.** `transactions::ctrl_c_ends_a_script_between_any_two_statements_and_commits_nothing`, and the last session in `terminal.py`.
