# C270. A value passed for the seam of two Parquet files

**How it showed.** A file whose least or greatest value in some column had the bytes `PAR1PAR1` was refused as two files end to end.

**Cause.** The fix of C202 looked for those bytes alone, and the footer has each column's extremes.

**Fix.** At first they counted only after a length that a footer could have, which in a large file is almost any. Since [C307](C307-parquet-file-after-a-cut-one.md), a second file is looked for
only where there is room for one, so no footer is searched.

**Test.** `a_value_that_looks_like_the_seam_of_two_parquet_files_is_taken` and `a_seam_after_a_footers_length_is_taken_too_if_it_is_in_the_footer` in `client/src/files/tests.rs`.
