# W2225. `REFRESH TABLE` kept the old `CURRENT_DATE`, and could forget a `DELETE`

- **Found by.** A model's review of studies, and one that followed up the leads.
- **How it showed.** A refreshed table had its first day's date. After a column lost `NOT NULL`, it had the rows that `DELETE ... IS NULL` should remove.
- **Cause.** The date was stored as any literal. A deletion that the schema ruled out was not stored.
- **Fix.** A comment marks such a date, and a refresh writes it anew. A deletion is left out only if it matches nothing whatever is NULL, and whatever the public tables hold. An earlier release's tables have no marks.
- **Test.** `transactions::a_refresh_takes_the_new_date_unless_it_names_the_table_s_snapshot`, `a_refresh_repeats_a_deletion_that_the_earlier_schema_ruled_out`.
