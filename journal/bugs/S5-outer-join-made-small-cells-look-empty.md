# S5. After an outer join, a small cell looked empty

**How it showed.** Under a study, `DISTINCT v.patient_id, ...` after a `LEFT JOIN` showed cells of one patient.

**Cause.** A grouping or a union went on with a copy of the patient that is NULL where nothing matched. A count of none passed for a zero.

**Fix.** Only a column that always says who the patient is may stand for the patient (`Patient::told_by`). Otherwise the patient is carried along, or
counted in each group as in S7.

**Test.** `an_outer_join_makes_no_small_cell_look_empty` in `judge/tests/policy/main.rs`, and the generator of S7.

**Cost.** Such a grouping now counts its patients.
