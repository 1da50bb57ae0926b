# S3168. Declaring the patient undoes another table's `sensitive` pattern

**Found by** a model's test of the policy's fixes, on running nodes.

**How it showed.** With `psy."*"` sensitive and `t.who` the patient, self-service could count the patients who have rows in `psy`.

**Cause.** A plain `patient` overrode the patterns on that name in every table.

**Fix.** It overrides `sensitive` only in its own table. Elsewhere the word stays on its column, and does not spread back by name. No patient column moves.

**Test.** `the_patient_of_one_table_leaves_another_table_sensitive` in `schema/tests/restrictions.rs`.

**A second fault.** A restriction on a patient's column that is not also declared `patient` took that role from it, in every table if the patient was presumed. Stored batches and earlier clients depend on that reading.
So the reading stays, and a new schema or a change with such a column is refused, with the declaration to add. That also repairs a stored schema: `no_new_schema_has_a_restriction_that_takes_the_patient_s_role_and_a_stored_one_can_be_repaired`.

**A fix that was undone.** See [S3584](S3584-an-old-client-ignored-the-schema-s-mark.md).
