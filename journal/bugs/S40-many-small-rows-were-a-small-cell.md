# S40. A total of many small rows was taken for a small cell

**How it showed.** Under a study, `SELECT AVG(n) FROM (SELECT COUNT(*) AS n FROM encounters GROUP BY charge)` was withheld, though it rests on all
patients.

**Cause.** Where a patient can be in several rows, their total had only as many patients as the largest of them.

**Fix.** The rows are joined back to their patients, who are counted exactly (see W95).

**Test.** `many_small_rows_add_up_to_a_large_cell` in `judge/tests/policy/approved.rs`.

**Cost.** An aggregate of aggregates usually sorts.
