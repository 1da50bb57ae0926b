# W2220. A view changed its meaning with a column's type

- **Found by.** A model's review of the clients.
- **How it showed.** `age / 10 = 6` matched other rows once `age` was a decimal.
- **Cause.** Views and `REFRESH TABLE` compared only the columns' names. A table that was made from a view compared nothing.
- **Fix.** All three use `Sources::change`, which compares types too. A view of an earlier release has none noted until it is replaced.
- **Test.** `transactions::no_view_and_no_refresh_reads_a_column_as_another_type`.
