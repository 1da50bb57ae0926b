# C301. A frame of hours ignored the zone

**How it showed.** In New York, `COUNT(*) OVER (ORDER BY DATE_TRUNC('day', day) RANGE '24 hours' PRECEDING)` was 2 on 2 November 2020, and is 1 in PostgreSQL: the day before had 25 hours.

**Cause.** C205 looked at the arithmetic in calls, and not at that of a frame.

**Fix.** A frame's distance counts as such arithmetic.

**Test.** `a_frame_of_hours_does_not_ignore_the_zone` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** Outside UTC such a frame is refused. One of days is answered.
