# W3906. Rows without a patient became one member of a cohort

- **Found by** a model's test of the clients, on running nodes. 6f922d06 has it too.
- **How it showed.** The attrition had 20 patients, and the comparison 21.
- **Cause.** `GROUP BY` makes one group of all NULLs.
- **Fix.** Such a row is no entry, and a comparison leaves it out of a cohort that was saved with it.
- **Tests.** `rows_without_a_patient_are_no_member` and `the_table_follows_the_manual`.
