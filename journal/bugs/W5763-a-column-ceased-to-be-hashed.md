# W5763 (open in part). Declaring one table's patient stopped the hashing in another

- **Found by** a model that tested upgrades and token keys.
- **How it showed.** The operators declared `labs.subject` the patient, which ended the presumption for `t.patient_id`. The next night exited 0 under `--token-key`, and stored record numbers beside the old tokens. 20 patients counted as 30.
- **Cause.** New rows were compared with stored ones only in the patient column of the new schema, so a column that ceased to be hashed was not seen.
- **Fix.** Every column of new rows is compared with the hospital's current batches that have it. A refresh or a replacement under `--token-key` exits 2 too if a column that had tokens would get identifiers.
- **What stays.** A hospital with no current tokens in that column has nothing to compare with, so its rows go in unhashed. A full fix refuses a schema in which a presumed patient lapses. Until then, declare the patient of every table at once.
- **Test.** `no_column_ceases_to_be_hashed_unasked`, and `known_issue_a_hospital_s_first_rows_are_not_hashed_after_a_patient_has_lapsed`.
