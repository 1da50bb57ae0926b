# W4166. A table whose zone is not noted is read as filled in UTC

- **Found by** the model that fixed [W4010](W4010-saved-times-move-with-the-time-zone.md).
- **How it shows.** A saved `DATE_TRUNC` that was filled in New York gives midnight in a session in UTC, where PostgreSQL gives 04:00 or 05:00.
- **Cause.** Release 0.3.0 notes no zone. Its client also drops the zones of all newer tables whenever it changes any table or view in the same notes.
- **Fix.** A column whose zone is unknown is refused in every zone. That includes the UTC which 0.4.0 wrote for such a table. A refresh repeats the table in the session's zone, and so gives it one. No earlier client can rewrite the notes any more.
  A table that 0.4.0 has made from such a column has a zone in its note, and cannot be told from a sound one.
- **Test.** `earlier_notes::a_column_whose_zone_was_not_noted_is_refused_until_a_refresh_gives_it_one`.
