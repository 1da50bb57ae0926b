# S3168. Declaring the patient undoes another table's `sensitive` pattern

**Found by** a model's test of the policy's fixes, on running nodes.

**How it showed.** With `psy."*"` sensitive and `t.who` the patient, self-service could count the patients who have rows in `psy`.

**Cause.** A plain `patient` overrode the patterns on that name in every table.

**Fix.** It overrides `sensitive` only in its own table. Elsewhere the word stays on its column, and does not spread back by name. No patient column moves.

**Test.** `the_patient_of_one_table_leaves_another_table_sensitive` in `schema/tests/restrictions.rs`.

**Still open.** A restriction on a patient's column that is not also declared `patient` takes that role from it, in every table if the patient is presumed. `withdraw --patients` is then refused. Stored batches depend on that reading. `known_issue_a_restriction_on_the_patient_s_column_takes_its_role` shows it.

**A fix that was undone.** See [S3584](S3584-an-old-client-ignored-the-schema-s-mark.md).
