# C17. An INT96 time wrapped round

**How it showed.** By reading: 9999-12-31, as Spark and Hive write it in Parquet, became a time in 1816.

**Cause.** The library turns INT96 into 64 bits of nanoseconds, with wrapping arithmetic.

**Fix.** Such columns are read once more as they are stored, and a time that does not fit refuses the file.

**Test.** `an_int96_time_does_not_wrap_round` in `client/src/files/tests.rs`.
