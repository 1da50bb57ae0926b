# B2020. No patient could withdraw once one column was widened

**Found by** a model's review of files.

**How it showed.** Every `withdraw --patients` exited 2.

**Cause.** The list needed all columns of patients to be alike.

**Fix.** The list is encoded like the column that admits the values of all, or else like a type that does. A change of schema that would leave no such column is refused. It would also have let a standing list pass over the new table, while uploads said that the list applies.

A first schema could still have texts in one patient column and numbers in another. One list for both would have to guess whether `007` is the patient 7, so that schema is refused too.
[The manual](../../docs/schema.md#tables) says how to repair one that is stored.

**Test.** `patients_withdraw_though_no_column_s_check_admits_them_all`, `a_list_stands_for_later_batches_and_tables_until_it_is_withdrawn`, `no_change_of_schema_puts_patients_out_of_a_list_s_reach` and `no_network_begins_with_patients_out_of_a_list_s_reach`.
