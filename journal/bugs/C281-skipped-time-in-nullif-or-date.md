# C281. A skipped time did not move in `NULLIF`, nor in `DATE($1)`

**How it showed.** In New York, `NULLIF('2020-03-08 02:30', DATE_TRUNC('day', day))` was 02:30, and is 03:30 in PostgreSQL. In Apia, `DATE($1)` of an untyped
`2011-12-30`, a day that was skipped, was that day, and is the 31st in PostgreSQL.

**Cause.** In both places PostgreSQL reads a value with no type as a time with a zone. C251 knew neither.

**Fix.** The first counts as a merge, and so is refused outside UTC. The second is refused if the zone skips that time.

**Test.** `an_hour_that_the_clocks_skip_changes_no_answer` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** There, the value needs a cast to `timestamp`.
