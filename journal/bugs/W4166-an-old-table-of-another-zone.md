# W4166. A table whose zone is not noted is read as filled in UTC

- **Found by** the model that fixed [W4010](W4010-saved-times-move-with-the-time-zone.md). It is open.
- **How it shows.** A saved `DATE_TRUNC` that was filled in New York gives midnight in a session in UTC, where PostgreSQL gives 04:00 or 05:00.
- **Cause.** Release 0.3.0 notes no zone. Its client also drops the zones of all newer tables whenever it changes any table or view in the same notes.
- **Way around.** Make the table again.
- **Test.** `refreshed_tables::known_issue_an_earlier_release_s_table_of_another_zone_is_read_as_utc`.
