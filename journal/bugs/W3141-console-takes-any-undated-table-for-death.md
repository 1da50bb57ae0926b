# W3141. The console treated each event of an undated table as a death

- **Found by.** A model's review of the fixes of studies.
- **How it showed.** Patients who had fallen before day 0 vanished from a study of falls, and neither the form nor the report said so.
- **Cause.** The fix of W2402 ignored `is_final` for such a table.
- **Fix.** The table decides only how the box starts. The box is always shown, and the SQL and the report's label both follow it.
- **Test.** `the_table_follows_the_manual`.
