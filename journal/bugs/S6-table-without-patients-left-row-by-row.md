# S6. A table without patients left row by row

**How it showed.** Under a study, all rows of `diagnoses (visit_id, code, age)` were shown when it was joined to one large cell.

**Cause.** A table with no patient, date or sensitive column was guessed to be public. And in a join, the rows of a table without patients were not
counted at all.

**Fix.** A table is public only by `COMMENT ON TABLE ... IS 'trefoil: public'`. The rows of any other table without patients are numbered, and counted
like patients through every join. Stored schemas and manifests are unchanged.

**Test.** `the_rows_of_a_table_without_patients_are_counted_in_their_place` and `a_table_is_public_if_the_schema_says_so` in
`judge/tests/policy/declarations.rs`.

**Cost.** A network whose hospitals upload a list, such as of clinics, must declare it public before its names can label cells.
