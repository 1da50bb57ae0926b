# L2212. READ ONLY is ignored

- **Found by.** A model's review of the clients.
- **How it showed.** A read-only transaction dropped a table.
- **Cause.** The setting counted as harmless from before there were tables.
- **Fix.** Every change checks it.
- **Test.** `transactions::a_script_that_is_refused_or_never_commits_leaves_the_earlier_rows`.
