# S150. Under a study, a join picked the rows that one patient had not matched

**How it showed.** After `patients p LEFT JOIN` one patient `v`, a further `JOIN w ON w.hospital_id = COALESCE(v.zip3, 1)` kept the rows of the other areas, and their cells were shown.

**Cause.** W143 checks a filter on such columns, but not the condition of a later join.

**Fix.** An inner, semi or anti join is checked as a filter is.

**Test.** `a_join_does_not_pick_the_rows_that_one_patient_has_not_matched` in `judge/tests/policy/approved.rs`.

**Cost.** A join on a value that a row has from other patients reads that input twice.
