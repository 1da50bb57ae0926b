# W3685. A duration became a number, and a date lost its month

- **Found by** a model's test of hospitals' files.
- **How it showed.** A polars duration was stored as microseconds if the file also had an Int128. With `--postgresql` and `--date-format %Y-%d-%m`, a real `DATE` had its day and month swapped.
- **Cause.** Arrow's hints were passed over if they could not be read. A format for texts also read the database's own dates.
- **Fix.** Both are refused, with the remedy. A third report was no bug: `16777217::real` is 16777216 in PostgreSQL itself.
- **Test.** `hints_that_cannot_be_read_may_hide_a_duration` and `a_date_format_does_not_swap_day_and_month_of_the_database_s_own_dates`.
