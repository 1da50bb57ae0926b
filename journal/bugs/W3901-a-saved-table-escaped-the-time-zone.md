# W3901. A saved table escaped the check of the time zone

- **Found by** a model that tested the clients.
- **How it showed.** In New York's zone, a table saved two `DATE_TRUNC`s of dates. A count of the rows where they were 28 days apart gave 3, and PostgreSQL 1. On a view it was refused.
- **Cause.** A table's query is converted by itself, and its notes on zones were dropped.
- **Fix.** A reader learns from a table's query which days its dates may be (`sql/src/convert/zones.rs`), and from its notes which columns have a zone ([B3944](B3944-plain-timestamps-refused-outside-utc.md)).
- **Test.** `postgres::a_saved_table_s_times_keep_their_zone`.
