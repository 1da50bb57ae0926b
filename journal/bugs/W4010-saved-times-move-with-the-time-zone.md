# W4010. A saved `DATE_TRUNC` was another moment in another time zone

- **Found by** a model's test of 2fc72f49. W3946 and W4010 are the same bug.
- **How it showed.** A table saved the months of some dates in UTC. In New York, PostgreSQL has each on the evening before, so a date was a day off and a count gave 2 for 1.
- **Cause.** A table noted neither its zone nor which of its columns are a `timestamptz`.
- **Fix.** It notes both, and such a column is refused in another zone (`proxy/src/tables/zoned.rs`).
- **Left.** An earlier release noted no zone, so its tables count as filled in UTC. One that was filled in another zone gives that zone's local times.
- **Tests.** `postgres::a_saved_time_with_a_zone_is_read_only_in_that_zone`, `a_saved_column_keeps_its_zone_or_its_lack_of_one` and `refreshed_tables::the_command_line_minds_a_table_s_zone_and_takes_an_earlier_release_s_for_utc`.
