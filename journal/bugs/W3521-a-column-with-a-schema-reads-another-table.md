# W3521. `public.t.n` was read from another `t`

- **Found by.** A model's review of the fixes of saved tables and detached results.
- **How it showed.** In a subquery on a temporary `t`, `t.n = public.t.n` was always true. A subquery's alias `t` did the same, with no temporary table.
- **Cause.** The client took the schema from the column's name, so the innermost `t` got it.
- **Fix.** The schema stays if the query may have another table of that name. The planner then refuses it, as it does for the network's tables. An alias for `public.t` works.
- **Test.** `transactions::a_column_with_a_schema_is_not_read_from_another_table_of_that_name`.
