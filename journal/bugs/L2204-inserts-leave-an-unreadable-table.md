# L2204. Confirmed inserts leave a table that no query can read

- **Found by.** A model's review of the clients.
- **How it showed.** After 2,600 rows every query was too long.
- **Cause.** Nothing compared the table's text with the parties' limits.
- **Fix.** Every new definition passes `readable::sendable`.
- **Test.** `transactions::a_script_that_is_refused_or_never_commits_leaves_the_earlier_rows`.
