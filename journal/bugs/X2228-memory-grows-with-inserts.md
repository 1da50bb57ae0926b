# X2228. The proxy's memory grows with the square of a transaction's inserts

- **Found by.** A model's review of the clients.
- **How it showed.** 1,500 rows took 870 MB.
- **Cause.** Each statement kept three copies of the table.
- **Fix.** A draft has one change for each name.
- **Test.** `postgres::a_transaction_keeps_no_copy_of_its_table_for_each_insert`.
