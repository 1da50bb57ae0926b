# B3944. Plain timestamps of a saved table were refused outside UTC

- **Found by** a model's test of 2fc72f49. Only its title survived, so the cases were found anew.
- **How it showed.** Arithmetic on a column that was declared or cast as `TIMESTAMP` was refused if any part of the table's query had a `DATE_TRUNC` of a date.
- **Cause.** The fix of [W3901](W3901-a-saved-table-escaped-the-time-zone.md) knew only whether a whole query makes a time with a zone.
- **Fix.** Each column has PostgreSQL's type, from the walk that already types parameters (`sql/src/convert/parameters.rs`).
- **Test.** `postgres::a_saved_time_without_a_zone_is_read_in_every_zone`.
