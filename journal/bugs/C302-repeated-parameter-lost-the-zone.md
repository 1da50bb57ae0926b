# C302. A repeated parameter lost the session's zone

**How it showed.** In New York, with an untyped `2020-11-01`, `SELECT DATE($1), ($1 + INTERVAL '24 hours')::date` had 2 November for PostgreSQL's 1 November. So it was after `AGE(day, $1)`.

**Cause.** In those places PostgreSQL makes it a time with a zone, in all its uses. C204 cast it to `timestamp`, and C281 looked only at the first use.

**Fix.** Outside UTC, a repeated parameter that would become a `timestamp` is refused if it begins in `DATE`, or the query has `AGE` or makes a time with a zone.

**Test.** `a_repeated_parameter_does_not_lose_the_sessions_zone` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** There, it needs a declared type or a cast.
