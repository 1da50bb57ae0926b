# L3810. A file of one column took `12.000` for 12

- **Found by** a model's test of hospitals' files.
- **How it showed.** A list with the German `12.000` withdrew patient 12, and left patient 12000. A file of keys to delete was read in the same way.
- **Cause.** Such a point was in doubt only if the delimiter was no comma, and a file with no delimiter counted as one with commas.
- **Fix.** In a file of one column, it needs `--decimal-mark`. `7.0` still needs nothing.
- **Test.** `a_file_of_one_column_takes_no_rows_by_a_point_that_may_separate_thousands`.
