# W2416. A date that the client looked up ignored its cast

**Found by** a model's review of the planner.

**How it showed.** A `TIMESTAMP` column held dates, which binary clients could not decode.

**Cause.** The cast changes only the column's declared type, and the look-up put in the file's value.

**Fix.** The look-up converts a date in such a column.

**Test.** `the_sample_loads_as_it_is_and_gives_postgresqls_answers`.
