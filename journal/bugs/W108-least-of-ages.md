# W108. `LEAST` and `GREATEST` compared `AGE`s by their months

**How it showed.** Of an age of 1 month and one of 30 days, `LEAST` took the second. To PostgreSQL they are equal, and it keeps the first.

**Cause.** An `AGE` keeps no days, so it may not be compared. These two did not ask.

**Fix.** They are refused, like every other comparison of an `AGE`.

**Test.** `judge/tests/behaviour/corners.slt`, against PostgreSQL.

**Cost.** That refusal. The `LEAST` of the extracted years is answered.
