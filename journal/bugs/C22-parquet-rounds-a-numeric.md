# C22. An answer in Parquet lost digits

**How it showed.** The quotient 9007199254740993 was written as the double 9007199254740992. By reading, a decimal of 39 digits was written in a
column of 38, and one with more than 38 places failed.

**Cause.** A `numeric` with varying places was written as a float, which it had been before W40.

**Fix.** It is a decimal with the most places that any of its values has. A column that needs more than 38 digits is written as text.

**Test.** `parquet_keeps_every_digit_of_a_numeric` in `client/src/export.rs`.

**Cost.** An average is a decimal in Parquet, no longer a double, and its column's scale depends on its values.
