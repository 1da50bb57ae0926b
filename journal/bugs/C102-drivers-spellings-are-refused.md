# C102. Numbers and dates were refused as drivers write them

**How it showed.** JDBC could send no timestamp, and no `setDate`, since it adds a zone: `2021-03-09 +00`. So did `'1e-5'` in quotes, and a binary
`numeric` of 36 to 38 digits. NaN was "not a valid integer".

**Cause.** SQL's literals were read as strictly as a hospital's files, and a binary `numeric` was summed up in 128 bits with its padding.

**Fix.** A literal may have an exponent, and a date, or a cast to `timestamp`, an offset, which is ignored as in PostgreSQL. A binary `numeric` is
read digit by digit. An untyped timestamp with an offset, a `real`, and a number that cannot be held are refused as not supported. Uploads are as
strict as before.

**Test.** `numbers_and_dates_are_read_as_drivers_write_them` in `trefoil/tests/postgres.rs`, against PostgreSQL. `Analysis.java` calls `setDate`.
