# U15. What W3905 and W3904 had left

- **Found by** a model that read the journal.
- **How it showed.** A view of 0.3.0 changed its answer when a column became a `BIGINT`. Queries and `INSERT` found a temporary table under `public.`.
- **Cause.** That release noted no widths, and an unknown width passed. The schema's name was dropped before any view's name.
- **Fix.** If a view with a sum reads a `BIGINT` that it has not noted, the planner compares it with its meaning for an `INTEGER`. It is refused if the two differ, until it is replaced.
  `public.` finds nothing temporary.
  The proxy's catalog lists temporary tables and views in `pg_temp_1`, and no longer in `public`.
- **Test.** `transactions::a_view_that_has_noted_no_widths_is_refused_where_a_bigint_would_show`, `postgres::a_name_in_public_removes_nothing_temporary` and `postgres::the_catalog_lists_a_temporary_table_in_a_schema_of_its_own`.
