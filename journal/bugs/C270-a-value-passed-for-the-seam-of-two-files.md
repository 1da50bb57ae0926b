# C270. A value passed for the seam of two Parquet files

**How it showed.** A file whose least or greatest value in some column had the bytes `PAR1PAR1` was refused as two files end to end.

**Cause.** The fix of C202 looked for those bytes alone, and the footer has each column's extremes.

**Fix.** They count only after a length that a footer in that place could have. Beyond the first 128 MiB of a file, such a value can still pass for one.

**Test.** `a_value_that_looks_like_the_seam_of_two_parquet_files_is_taken` in `client/src/files/tests.rs`.
