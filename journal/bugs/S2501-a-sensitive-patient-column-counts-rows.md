# S2501. A stricter word on the patient's column lets one patient's rows leave

**Found by** a model's review of the policy, on running nodes.

**How it showed.** With every column of one table declared sensitive, a study read one patient's token and diagnosis from another table.

**Cause.** A column had one word. `sensitive` spread by name and displaced the presumed patient, so rows were counted as patients.

**Fix.** Sensitivity is now apart from a column's role. A column that has the patient's name, and only a stricter word, is `Privacy::Counted`: the policy counts by it, and its table needs a study.
It does not become a patient column, because the layout of stored lists and the keying of stored tokens follow from those. To have both, declare `patient` and `sensitive`.

**Test.** `a_stricter_declaration_never_shows_more` and `restrictions_do_not_move_the_patient_columns_of_stored_batches` in `schema/tests/restrictions.rs`.
