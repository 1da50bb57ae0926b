# S5545. A file could lack the patient's column

- **Found by** a model that tested the operators' tools.
- **How it showed.** The patient moved to a new column, and an unchanged export was taken. Its rows passed every list, and had record numbers unhashed.
- **Cause.** A file may leave out a new column, and that included the patient's.
- **Fix.** No file may lack it, even with `--allow-missing-columns`. The repeat of a batch from before the move is read under its own schema.
- **Test.** `after_a_move_no_file_lacks_the_patient_and_no_list_claims_the_rows_that_do`.
