# B2020. No patient could withdraw once one column was widened

**Found by** a model's review of files.

**How it showed.** Every `withdraw --patients` exited 2.

**Cause.** The list needed all columns of patients to be alike.

**Fix.** The list is encoded like the column that admits the values of all. A schema with no such column still has no list.

**Test.** `a_list_stands_for_later_batches_and_tables_until_it_is_withdrawn`.
