# W151. Under a study, a small cell that was united with rows left its large row out

**How it showed.** A row with a count of all patients and a count of one, united with stored rows and grouped again, was missing.

**Cause.** W142 gave such a row one number of patients: that of its smallest cell.

**Fix.** The row has the patients of its keys, or else of its largest cell. Each column that can have fewer is counted by itself.

**Test.** `a_small_cell_that_is_united_with_rows_leaves_its_large_row_in` in `judge/tests/policy/approved.rs`.

**Cost.** A few more aggregates for each such column that is read.
