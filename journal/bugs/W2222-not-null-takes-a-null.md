# W2222. A NOT NULL column takes a NULL

- **Found by.** A model's review of the clients.
- **How it showed.** An `INSERT` left the column out.
- **Cause.** Only the given columns were checked.
- **Fix.** The others are checked too.
- **Test.** `transactions::a_script_that_is_refused_or_never_commits_leaves_the_earlier_rows`.
