# W142. Under a study, a cell that was united with rows was left out

**How it showed.** In `SELECT k, SUM(n) FROM (SELECT 'all' AS k, COUNT(*) AS n ... UNION ALL SELECT sex, x ...) GROUP BY 1`, the row of all patients was missing.

**Cause.** In a union with rows, a cell was a row of nobody. So were the rows of a table whose patients have keys of another type than the first table's.

**Fix.** Such a row keeps its number of patients, and names none. It is counted between the two bounds of W95, so it is shown, is surely small, or fails the query.

**Test.** `a_cell_that_is_united_with_rows_keeps_its_patients` in `judge/tests/policy/approved.rs`.

**Cost.** A few more narrow aggregates, in such queries alone.
