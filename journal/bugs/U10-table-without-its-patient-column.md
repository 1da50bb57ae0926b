# U10. A list passed over a table that had lost its patient column, and exited 0

- **Found by** a model's reading of the fix of S3772, which had changed only the manual.
- **How it showed.** After a change of schema, a list warned of the table, left the patient's rows there, and said "erased".
- **Cause.** The command did not tell such a table from one that never had patients.
- **Fix.** A list exits 5, and stays in force, if the hospital has rows in a table that had a patient column under the schema of any of its batches, and has none now. `--allow-unreached TABLE` is for a column that was never the patient.
- **Test.** `a_list_fails_if_a_table_of_the_hospital_s_has_lost_its_patient_column`.
