# W5763. Declaring one table's patient stopped the hashing in another

- **Found by** a model that tested upgrades and token keys.
- **How it showed.** The operators declared `labs.subject` the patient, which ended the presumption for `t.patient_id`. The next night exited 0 under `--token-key`, and stored record numbers beside the old tokens. 20 patients counted as 30.
- **Cause.** A change that said nothing about a table could take its patient away. And new rows were compared with stored ones only in the patient column of the new schema.
- **Fix.** A schema is refused if a table's presumed patient lapses, unless it declares that column or another patient of that table. `sign` names each column that ceases to be hashed. Every column of new rows is compared with the hospital's current batches, and a refresh or a replacement exits 2 too if a column that had tokens would get identifiers.
- **Cost.** Dropping the index by which the patient is presumed needs a declaration too.
- **Tests.** `no_column_ceases_to_be_hashed_unasked`, and `whatever_some_stored_row_might_not_fit_is_refused_with_the_reason`.
