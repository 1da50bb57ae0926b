# C205. The session's time zone was ignored

**How it showed.** Through JDBC in New York, the days from `DATE_TRUNC('month', ...)` of a day in March to that of one in April were 31, where
PostgreSQL has 30. The epoch of either was five hours off.

**Cause.** `TimeZone` was taken to be harmless. But PostgreSQL's `DATE_TRUNC` and series of a date have a zone.

**Fix.** The zone is kept. Unless it is UTC, a query is refused if it makes such a time, and also subtracts timestamps, adds hours to one, or takes
its epoch (`sql/src/convert/zones.rs`).

**Test.** `an_answer_that_depends_on_the_time_zone_is_postgresqls_or_an_error` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** Such a query is refused even if the two parts have nothing to do with each other; the message has the remedies. Outside UTC, a query with
`DATE_TRUNC` is planned once more. `SET LOCAL TIME ZONE` is refused.
