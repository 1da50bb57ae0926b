# C300. Most time zones refused everyday queries

**How it showed.** Through JDBC in Europe, every `DATE_TRUNC`, `AGE` and `TO_CHAR` of a date was refused.

**Cause.** C251 knew ten zones that never skipped a midnight. In any other it took every day to have lost its own.

**Fix.** The proxy reads the zone's skipped times from its machine's `/usr/share/zoneinfo` (`proxy/src/zone.rs`). The planner says what the query does with a
time, and which days the schema's `CHECK`s let it meet (`sql/src/convert/zones.rs`).

- `TO_CHAR`, and `DATE_TRUNC` of which only the day or the order is used, differ only if a whole day was skipped, as in Apia.
- A `DATE_TRUNC` that is shown is checked in the answer, which is refused if it has a skipped midnight.
- `AGE`, a series, and whatever could tell 00:00 from 01:00 are refused if a skipped midnight lies among those days.

**Test.** `a_zone_refuses_only_what_its_skipped_times_can_reach` in `trefoil/tests/postgres.rs`, against PostgreSQL. C205's test again demands an answer in Berlin.

**Cost.** The third kind is still refused on dates with no `CHECK`, or where one reaches back to a skipped midnight: 1893 in Berlin, 1979 in Rome, 2018 in São Paulo.
PostgreSQL's answer there depends on rows that the proxy cannot see. An answer that is refused has been charged. On a machine without that database,
all three kinds are refused in every zone that has a name, so the image and `scripts/test` install it. Slim files serve as well as fat ones.
