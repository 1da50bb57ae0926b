# W307. A cast to `real` was refused

**How it showed.** Since [W8](W8-floats-are-exact-fractions.md), `COUNT(x)::real / COUNT(*)` and `result::real >= 5.7` were refused, though docs/sql.md had listed the type.

**Cause.** Only floats of 53 bits could be made.

**Fix.** `Function::Real` rounds an exact number to 24 bits. Wherever PostgreSQL makes a `double precision` of it, so do we (`sql/src/convert/real.rs`).

**Test.** `judge/tests/behaviour/real.slt`, against PostgreSQL, and W8's first query in `reproductions/common.sql`.

**Cost.** What would itself be a `real` stays refused, and was not attempted. In the answer it needs a new type of column in the protocol, and its shortest digits. Its `SUM` depends on PostgreSQL's plan from
the seventh digit on. A product of two, or a cast of a float, can be too small to have 24 bits. Self-service refuses a mean of `real`s, whose last digits would be those of the few smallest ([S110](S110-last-digits-of-a-sum-were-one-patients.md)).
