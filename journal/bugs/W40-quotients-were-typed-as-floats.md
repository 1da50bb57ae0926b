# W40. Averages and quotients were typed `double precision`

**How it showed.** The stricter judge (T2) compares types. `AVG` of integers and a `numeric` quotient reached clients as floats, where PostgreSQL
gives `numeric`.

**Cause.** An answer had one kind of column for every fraction.

**Fix.** `Kind::Numeric` is a `numeric` whose digits vary, and the proxy sends it as one.

**Test.** The judge compares the type of every column, in all of `judge/tests/`.

**Cost.** The protocol changes. Clients get a decimal where they got a float.
