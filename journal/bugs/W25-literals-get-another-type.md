# W25. Literals got another type

**How it showed.** `ROUND('2.5')` was 3. `GREATEST` and `AGE` dropped a literal's time, the least `bigint` was a `numeric`, and a leap
second moved a date.

**Cause.** A literal took the type of the first typed operand, or was read as an integer or a date.

**Fix.** It takes the common type, and `double precision` where PostgreSQL prefers that. A minus is part of its number. `AGE` refuses a time
of day, as it does of a column.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
