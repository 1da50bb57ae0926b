# W147. Under a study, row numbers passed for patients in a union

**How it showed.** Eight patients, united with eight rows of a table that has no patient column, were masked if their keys were 1 to 8, and shown otherwise.

**Cause.** The rows of such a table are counted by their numbers, in one column with the keys of the other inputs.

**Fix.** In a union each table's numbers are made negative, and different from those of every other. They could still meet a negative key.

**Test.** `the_rows_of_a_table_without_patients_are_not_taken_for_patients_in_a_union` in `judge/tests/policy/approved.rs`.

**Cost.** None to speak of.
