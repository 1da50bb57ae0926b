# S2303. `--token-key` left record numbers unhashed

**Found by** a model's review of hospitals' files.

**How it showed.** New tables made `visit_id` the patient, and that was hashed instead. A mother's number beside her child's token was never hashed.

**Cause.** The hashing followed a guess that each schema made anew, and ignored `REFERENCES`.

**Fix.** Other tables' indexes cannot move an undeclared patient. If it moves otherwise, the hospital's next upload is refused. A column that is tied to the patient needs `--patient-references`.

**Test.** `no_change_of_schema_moves_the_hashing_to_another_column_unasked` in `trefoil/tests/tokens.rs`, and `no_column_that_is_tied_to_the_patient_goes_unhashed_unasked` in `client/src/files/dialect_tests/readings.rs`.
