# W143. Under a study, a few matches in an outer join left a large row out

**How it showed.** `SELECT sex, COUNT(*) FROM patients LEFT JOIN encounters ON ...`, not on the patient, had no row for the men if one patient's encounters matched. And
`WHERE COALESCE(theirs, 0) = 0` kept the rows that one patient had not matched, with no check.

**Cause.** The patients on the right were taken to decide which rows there are. They decide only their own columns, and how often a row is there.

**Fix.** They bear on just that. A filter on their columns is checked as `NOT EXISTS` is.

**Test.** `few_matches_in_an_outer_join_leave_no_large_row_out` in `judge/tests/policy/approved.rs`.

**Cost.** Such a filter reads its join twice.
