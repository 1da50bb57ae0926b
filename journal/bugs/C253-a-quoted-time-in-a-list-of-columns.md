# C253. A quoted time was not found in a list of a date and a timestamp

**How it showed.** `'2020-02-03 11:00' IN (day, at)` was false where `day` was 3 February. In PostgreSQL it is true.

**Cause.** PostgreSQL compares each column by itself, and so reads the text as a date for the first. We gave it the type of the whole list.

**Fix.** It is refused, as `day IN ('2020-02-03 11:00', at)` already was.

**Test.** `a_quoted_time_in_a_list_of_columns_is_compared_with_each_or_refused` in `trefoil/tests/postgres.rs`, against PostgreSQL.
