# B2230. Two broken views blocked every `CREATE` and `DROP`

- **Found by.** A model's review of the clients.
- **How it showed.** After a new column made two views ambiguous, neither could be dropped or replaced.
- **Cause.** Each change required all views to be sound afterwards.
- **Fix.** A change is refused only for a view that it breaks itself.
- **Test.** `transactions::views_that_a_new_column_has_broken_block_no_other_statement`.
