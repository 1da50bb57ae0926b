# C17. An INT96 time wrapped round

**How it showed.** By reading: 9999-12-31, as Spark and Hive write it in Parquet, became a time in 1816.

**Cause.** The library turns INT96 into 64 bits of nanoseconds, with wrapping arithmetic.

**Fix.** Such a column refuses the file (C203).

**Test.** `an_int96_time_is_neither_wrapped_round_nor_shifted` in `client/src/files/tests.rs`.
