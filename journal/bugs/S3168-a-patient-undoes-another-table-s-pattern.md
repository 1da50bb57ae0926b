# S3168. Declaring the patient undoes another table's `sensitive` pattern

**Found by** a model's test of the policy's fixes, on running nodes.

**How it showed.** With `psy."*"` sensitive and `t.who` the patient, self-service could count the patients who have rows in `psy`.

**Cause.** A plain `patient` overrode the patterns on that name in every table.

**Fix.** It overrides `sensitive` only in its own table. Elsewhere the word stays on its column, and does not spread back by name. No patient column moves.

**Test.** `the_patient_of_one_table_leaves_another_table_sensitive` in `schema/tests/restrictions.rs`.

**A second cause.** `sensitive` on a patient's column that was not also declared `patient` took that role from it, so no withdrawal reached its table. Stored batches depend on that reading. So the tools that take `--schema` add a line to such a text, under which the column stays the patient (`Schema::keeping_patients`). A network that has already lost the role keeps its reading until the column is declared `patient`, since its values were stored without a token key. `identifier` still says that a column is not the patient: otherwise a withdrawal could erase the rows of another kind of key that has the same name.

**Test.** `sensitive_takes_no_patient_column_from_a_new_schema` in the same file.
