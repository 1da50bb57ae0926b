# S6261. A retained snapshot answered with a withdrawn patient, after a table had got its patient column

- **Found by** a model that tested the fixes of lists and restores.
- **How it showed.** Under a token key, the newest snapshot refused that table, as [S5540](S5540-a-new-patient-column-was-never-hashed.md) has it. An earlier one gave the patient's row.
- **Cause.** The refusal took the patient columns from the snapshot's own schema. Lists go by the newest.
- **Fix.** A snapshot's verdict has every column that some batch left unhashed, and each query compares that with the newest schema.
- **Cost.** That table stays closed in such a retained snapshot while the list is in force.
- **Test.** `no_query_reads_a_table_whose_rows_a_list_in_force_misses_since_it_has_got_a_patient_column`.
