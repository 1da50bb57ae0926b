# C8. Parquet's time zones were dropped

**How it showed.** 22:30 on 31 December in New York was stored as 03:30 on 1 January. CSV refused the same value.

**Cause.** The zone of a timestamp column was not looked at.

**Fix.** Such a column is refused.

**Test.** `a_parquet_time_with_a_zone_is_refused` in `client/src/files/tests.rs`.

**Cost.** Exports that mark their times as UTC must write them without a zone.
