# C203. A Parquet value lost its zone or its unit

**How it showed.** 05:00 in New York, written as INT96 as Spark does it, was stored as 10:00. A duration of two days, as pandas makes by subtracting
dates, was stored as 172800.

**Cause.** C8 looked at the column's own type. INT96 has no place for a zone, and a duration is a plain integer with a hint elsewhere in the footer.

**Fix.** INT96 is refused, which replaces the check of C17. So is an integer that the hints call a duration, or give a type of pandas.

**Test.** `an_int96_time_is_neither_wrapped_round_nor_shifted` and `a_parquet_duration_is_not_taken_for_a_number` in `client/src/files/tests.rs`.

**Cost.** INT96 times that were local must be written anew, in microseconds.
