# W3901. A saved table escaped the check of the time zone

- **Found by** a model that tested the clients.
- **How it showed.** In New York's zone, a table saved two `DATE_TRUNC`s of dates. A count of the rows where they were 28 days apart gave 3, and PostgreSQL 1. On a view it was refused.
- **Cause.** A table's query is converted by itself, and its notes on zones were dropped.
- **Fix.** A reader learns from a table's query whether its timestamps may have a zone, and which days its dates may be (`sql/src/convert/zones.rs`).
- **Test.** `postgres::a_saved_table_s_times_keep_their_zone`.
- **Cost.** Outside UTC, such a query is refused even if the column was declared or cast as `TIMESTAMP` after the `DATE_TRUNC`, as on a view.
