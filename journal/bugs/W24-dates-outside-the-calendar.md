# W24. Dates outside the years 1 to 9999

**How it showed.** The day after 9999-12-31 had the year `1000`. Years BC were off by one, and far dates were `infinity`.

**Cause.** `TO_CHAR` cut a date's text at fixed places, and years were counted astronomically.

**Fix.** They are answered, so no row can raise a new error. `TO_CHAR` makes its own digits, there is no year 0, a text has its `BC`, and
any day can be printed.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.

**Cost.** A few gates, where the public range reaches back before the year 1.
