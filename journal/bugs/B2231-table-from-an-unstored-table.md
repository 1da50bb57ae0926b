# B2231. A stored table could not be made from one whose shares were gone

- **Found by.** A model's review of the clients.
- **How it showed.** The `CREATE TABLE` exited 3 at every try.
- **Cause.** The text that stored the inner table had two `SET store_table`, and the outer table's won.
- **Fix.** The new setting replaces the earlier one.
- **Test.** `claims::a_result_on_dropped_tables_of_a_replaced_snapshot_outlasts_a_party_s_disks`.
