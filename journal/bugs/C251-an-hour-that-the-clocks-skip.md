# C251. An hour that the clocks skip changed PostgreSQL's answer, and not ours

**How it showed.** In São Paulo, 4 November 2018 began at 01:00. A session in that zone had an `AGE` of one year from that day to 4 November 2019, where
PostgreSQL has none, and a series of days had one row more. In New York, `COALESCE(at, DATE_TRUNC('month', day))` kept a 02:30 that PostgreSQL moves to 03:30.

**Cause.** C205 took every local time to exist, and did not know that `AGE` and `TO_CHAR` give a date the zone too.

**Fix.** Outside UTC, a query is refused if it makes a time with a zone and also gives a time of day a common type with another value. Unless the zone is
known never to have skipped a midnight, so is every `DATE_TRUNC`, `AGE`, `TO_CHAR` and series of dates (`proxy/src/settings.rs`, `sql/src/convert/zones.rs`).

**Test.** `an_hour_that_the_clocks_skip_changes_no_answer` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** That refused JDBC's users in most of the world. [C300](C300-zones-refused-everyday-queries.md) has narrowed it, and replaced the list of zones.
