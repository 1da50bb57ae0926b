# W2223. A missing semicolon skips the next statement

- **Found by.** A model's review of the clients.
- **How it showed.** A `DELETE` after `BEGIN` or `ANALYZE t` was passed over.
- **Cause.** Those statements read only their first words.
- **Fix.** They are read to their ends.
- **Test.** `control::tests::a_missing_semicolon_is_an_error`, `transactions::a_script_that_is_refused_or_never_commits_leaves_the_earlier_rows`.
