# W150. Under a study, a few matches in an outer join hid what they cannot change

**How it showed.** After a `LEFT JOIN` that one patient matched, not on the patient, any window left out every row of the answer. And `COUNT(DISTINCT p.patient_id)` and `MAX` of a left column were masked.

**Cause.** Since W143 such patients bear on how often a row is there. A window took that to decide which rows there are, and every aggregate was taken to read it.

**Fix.** They bear on the window's own columns, and not on an extreme or an aggregate of distinct values.

**Test.** `few_matches_in_an_outer_join_mask_only_what_they_can_change` in `judge/tests/policy/approved.rs`.

**Cost.** A filter on such a window's column is checked as `NOT EXISTS` is, and reads its input twice.
