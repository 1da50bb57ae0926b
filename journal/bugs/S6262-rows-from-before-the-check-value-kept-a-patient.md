# S6262. Rows from before the first check value escaped the fix of S5540

- **Found by** a model that tested the fixes of lists and restores.
- **How it showed.** A table with such rows got its patient column, and the newest snapshot answered with a withdrawn patient's row.
- **Cause.** The verdict skipped every batch whose schema had no check value. But a column that named no patient was never hashed, whatever the key.
- **Fix.** Only the comparison of keys skips such batches.
- **Test.** `nor_one_whose_rows_are_older_than_the_first_check_value`.
