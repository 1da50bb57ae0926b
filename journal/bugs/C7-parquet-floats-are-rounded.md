# C7. Parquet's floats were rounded

**How it showed.** The double 1234567890123456768 was stored as 1234567890123456800.

**Cause.** A float counted as the shortest decimal that prints it, however many of the column's values share that float.

**Fix.** It is refused if the next float is more than a unit of the column away, unless it has no more digits than every float keeps (15, or 6).

**Test.** `a_parquet_float_is_taken_only_if_it_can_be_no_other_value_of_its_column` in `client/src/files/tests.rs`.

**Cost.** Whole numbers from 2^53 on, or 2^24 in single precision, must come as integers.
