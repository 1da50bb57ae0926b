# L2213. Ctrl-C does not fail the transaction, and a script can miss it

- **Found by.** A model's review of the clients.
- **How it showed.** `COMMIT` saved the half before a cancelled statement.
- **Cause.** A dropped statement told its session nothing, and each had its own listener.
- **Fix.** A guard fails the transaction, and one listener lasts through the script.
- **Test.** None in the project yet. The review's reproduction passes on running nodes.
